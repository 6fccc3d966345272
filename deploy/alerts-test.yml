# promtool test rules deploy/alerts-test.yml
rule_files: [alerts.yml]
tests:
  # The node is away for 20 minutes, and has its gap before the first scrape.
  - interval: 1m
    input_series:
      - { series: 'rhizome_misses_total{instance="a"}', values: "0x4 stale _x19 1x30" }
      - { series: 'rhizome_uptime_seconds{instance="a"}', values: "9000+60x4 stale _x19 10+60x30" }
    alert_rule_test:
      - eval_time: 27m
        alertname: RhizomeGap
        exp_alerts:
          - exp_labels: { instance: a, severity: warning }
            exp_annotations: { summary: "a has given up heights that it never delivered" }
      - { eval_time: 45m, alertname: RhizomeGap, exp_alerts: [] }

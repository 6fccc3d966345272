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

  # a has a twin from minute 20 to 25, b is the twin and sees a before its first scrape, and c merely restarts.
  - interval: 1m
    input_series:
      - { series: 'rhizome_twin_sightings_total{instance="a"}', values: "0x19 30+30x5 180x30" }
      - { series: 'rhizome_uptime_seconds{instance="a"}', values: "9000+60x56" }
      - { series: 'rhizome_twin_sightings_total{instance="b"}', values: "_x20 3x5 stale" }
      - { series: 'rhizome_uptime_seconds{instance="b"}', values: "_x20 10+60x5 stale" }
      - { series: 'rhizome_twin_sightings_total{instance="c"}', values: "0x56" }
      - { series: 'rhizome_uptime_seconds{instance="c"}', values: "9000+60x19 10+60x36" }
    alert_rule_test:
      - { eval_time: 19m, alertname: RhizomeKeyUsedTwice, exp_alerts: [] }
      - eval_time: 21m
        alertname: RhizomeKeyUsedTwice
        exp_alerts:
          - exp_labels: { instance: a, severity: critical }
            exp_annotations: { summary: "Another process runs with the key of a" }
          - exp_labels: { instance: b, severity: critical }
            exp_annotations: { summary: "Another process runs with the key of b" }
      - { eval_time: 40m, alertname: RhizomeKeyUsedTwice, exp_alerts: [] }

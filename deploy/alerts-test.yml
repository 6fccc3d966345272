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

  # From minute 10 to 20, a's blocks stay unconfirmed, and b has no quorum. c always has a block on its way.
  - interval: 1m
    input_series:
      - { series: 'rhizome_unconfirmed_seconds{instance="a"}', values: "0x9 30+60x9 0x10" }
      - { series: 'rhizome_quorum_up{instance="a"}', values: "1x30" }
      - { series: 'rhizome_unconfirmed_seconds{instance="b"}', values: "0x30" }
      - { series: 'rhizome_quorum_up{instance="b"}', values: "1x9 0x9 1x10" }
      - { series: 'rhizome_unconfirmed_seconds{instance="c"}', values: "1x30" }
      - { series: 'rhizome_quorum_up{instance="c"}', values: "1x9 0 1x19" }
    alert_rule_test:
      - { eval_time: 10m, alertname: RhizomeNoConfirmations, exp_alerts: [] }
      - eval_time: 11m
        alertname: RhizomeNoConfirmations
        exp_alerts:
          - exp_labels: { instance: a, severity: critical }
            exp_annotations: { summary: "a sees no block get its 201" }
          - exp_labels: { instance: b, severity: critical }
            exp_annotations: { summary: "b sees no block get its 201" }
      - { eval_time: 21m, alertname: RhizomeNoConfirmations, exp_alerts: [] }

  # a comes back with an empty disk at minute 10, and gets the word at minute 20.
  - interval: 1m
    input_series:
      - { series: 'rhizome_outdated{instance="a"}', values: "0x9 1x9 0x10" }
    alert_rule_test:
      - { eval_time: 9m, alertname: RhizomeOutdated, exp_alerts: [] }
      - eval_time: 10m
        alertname: RhizomeOutdated
        exp_alerts:
          - exp_labels: { instance: a, severity: critical }
            exp_annotations: { summary: "a has lost its disk or has a twin, and signs nothing until PUT /v1/highest-signed" }
      - { eval_time: 20m, alertname: RhizomeOutdated, exp_alerts: [] }

  # Finality is the host's. a restarts at minute 5 and gets the word at once. After its restart at minute 10 it gets none.
  - interval: 1m
    input_series:
      - { series: 'rhizome_outdated{instance="a"}', values: "0x4 1 0x3 1x10" }
      - { series: 'rhizome_host_finality{instance="a"}', values: "1x20" }
    alert_rule_test:
      - { eval_time: 5m, alertname: RhizomeAwaitsHost, exp_alerts: [] }
      - { eval_time: 13m, alertname: RhizomeOutdated, exp_alerts: [] }
      - eval_time: 13m
        alertname: RhizomeAwaitsHost
        exp_alerts:
          - exp_labels: { instance: a, severity: critical }
            exp_annotations: { summary: "a signs nothing until its host calls PUT /v1/highest-signed" }

  # Of a's seven witnesses one fails every ten minutes. b's two can spare none, and both are up.
  - interval: 1m
    input_series:
      - { series: 'rhizome_witness_weight{instance="a"}', values: "7x40" }
      - { series: 'rhizome_witness_weight_needed{instance="a"}', values: "5x40" }
      - { series: 'rhizome_witness_weight_up{instance="a"}', values: "7x9 6x9 5x9 4x10" }
      - { series: 'rhizome_quorum_up{instance="a"}', values: "1x29 0x10" }
      - { series: 'rhizome_witness_weight{instance="b"}', values: "2x40" }
      - { series: 'rhizome_witness_weight_needed{instance="b"}', values: "2x40" }
      - { series: 'rhizome_witness_weight_up{instance="b"}', values: "2x40" }
      - { series: 'rhizome_quorum_up{instance="b"}', values: "1x40" }
    alert_rule_test:
      - { eval_time: 19m, alertname: RhizomeQuorumAtRisk, exp_alerts: [] }
      - eval_time: 26m
        alertname: RhizomeQuorumAtRisk
        exp_alerts:
          - exp_labels: { instance: a, severity: warning }
            exp_annotations: { summary: "a sees few more witnesses than a quorum needs" }
      - { eval_time: 36m, alertname: RhizomeQuorumAtRisk, exp_alerts: [] }

  # Two nodes miss one witness, for which a's change waits. b's change takes five minutes.
  - interval: 1m
    input_series:
      - { series: 'rhizome_witness_absent{instance="a", key="k", address="h:1"}', values: "1x20" }
      - { series: 'rhizome_witness_absent{instance="b", key="k", address="h:1"}', values: "1x20" }
      - { series: 'rhizome_witnesses_changing{instance="a"}', values: "1x20" }
      - { series: 'rhizome_witnesses_changing{instance="b"}', values: "1x4 0x15" }
    alert_rule_test:
      - { eval_time: 9m, alertname: RhizomeWitnessAbsent, exp_alerts: [] }
      - eval_time: 11m
        alertname: RhizomeWitnessAbsent
        exp_alerts:
          - exp_labels: { key: k, address: "h:1", severity: warning }
            exp_annotations: { summary: "The witness k at h:1 is absent" }
      - eval_time: 16m
        alertname: RhizomeChangeStalled
        exp_alerts:
          - exp_labels: { instance: a, severity: warning }
            exp_annotations: { summary: "The witnesses that the roster of a asks for have not taken office" }

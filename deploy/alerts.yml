# Prometheus rules. docs/operating.md says what each alert means and what to do about it.
groups:
  - name: rhizome
    rules:
      - alert: RhizomeDown
        expr: up{job="rhizome"} == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} does not answer Prometheus"

      - alert: RhizomeNotReady
        expr: rhizome_ready == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has not been ready for two minutes"

      - alert: RhizomeKeyUsedTwice
        # The counter starts at 0 with the process, and may rise before the first scrape.
        expr: >-
          increase(rhizome_twin_sightings_total[10m]) > 0
            or (rhizome_twin_sightings_total > 0 and rhizome_uptime_seconds < 600)
        labels: { severity: critical }
        annotations:
          summary: "Another process runs with the key of {{ $labels.instance }}"

      - alert: RhizomeNoBlocks
        expr: increase(rhizome_deliveries_total[2m]) == 0 and rhizome_deliveries_total > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has delivered no block for two minutes"

      - alert: RhizomeNoConfirmations
        # Blocks may still be delivered. A producer that has restarted signs none, so only the second half shows that.
        expr: rhizome_unconfirmed_seconds > 10 or rhizome_quorum_up == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} sees no block get its 201"

      - alert: RhizomeOutdated
        expr: rhizome_outdated == 1 unless rhizome_host_finality == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has lost its disk or has a twin, and signs nothing until PUT /v1/highest-signed"

      - alert: RhizomeAwaitsHost
        # Every start begins so.
        expr: rhizome_outdated == 1 and rhizome_host_finality == 1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} signs nothing until its host calls PUT /v1/highest-signed"

      - alert: RhizomeQuorumAtRisk
        # Over half of the weight that a quorum can spare is absent.
        expr: >-
          rhizome_witness_weight - rhizome_witness_weight_up > (rhizome_witness_weight - rhizome_witness_weight_needed) / 2
            and rhizome_quorum_up == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} sees few more witnesses than a quorum needs"

      - alert: RhizomeWitnessAbsent
        expr: count by (key, address) (rhizome_witness_absent)
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The witness {{ $labels.key }} at {{ $labels.address }} is absent"

      - alert: RhizomeChangeStalled
        expr: rhizome_witnesses_changing == 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The witnesses that the roster of {{ $labels.instance }} asks for have not taken office"

      - alert: RhizomeBlocksLate
        expr: >-
          1 - rate(rhizome_delivery_seconds_bucket{le="1.5"}[10m])
            / ignoring (le) rate(rhizome_delivery_seconds_count[10m]) > 0.05
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} gets over 5 % of its blocks later than 1.5 s"

      - alert: RhizomeGap
        # The counter starts at 0 with the process, and may rise before the first scrape.
        expr: increase(rhizome_misses_total[15m]) > 0 or (rhizome_misses_total > 0 and rhizome_uptime_seconds < 900)
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has given up heights that it never delivered"

      - alert: RhizomeFewNeighbours
        expr: rhizome_neighbours < clamp_max(rhizome_roster_public_members - 1, 4) and rhizome_public == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has only {{ $value }} neighbours"

      - alert: RhizomePinDown
        expr: rhizome_unlinked_pins > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has no link to {{ $value }} of its pins"

      - alert: RhizomeHeavyLoss
        expr: quantile without (address) (0.5, rhizome_neighbour_loss_in_ratio) > 0.4
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} loses over 40 % of the packets on most links"

      - alert: RhizomeSocketDrops
        expr: rate(rhizome_socket_drops_total[5m]) > 10
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} drops packets in its socket"

      - alert: RhizomeSlowDisk
        expr: rhizome_queued_write_bytes{writer="live"} > 24 * 1024 * 1024
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has live blocks waiting for its disk"

      - alert: RhizomeDamagedBlocks
        expr: rhizome_blocks_damaged > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has damaged blocks that it cannot repair"

      - alert: RhizomePeerCutOff
        expr: increase(rhizome_cut_offs_total[15m]) > 0
        labels: { severity: info }
        annotations:
          summary: "{{ $labels.instance }} has cut a peer off for sending bad pieces"

      - alert: RhizomeProducerFault
        expr: >-
          increase(rhizome_equivocations_total[15m]) > 0 or increase(rhizome_producer_faults_total[15m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has seen a producer sign conflicting or false things"

      - alert: RhizomeRosterRefused
        expr: rhizome_roster_refused == 1
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} refused its new roster and kept the old one"

      - alert: RhizomeRosterOutOfDate
        expr: rate(rhizome_foreign_headers_total[2m]) > 0
        for: 3m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps getting blocks that its roster does not allow"

      - alert: RhizomeUnknownFormat
        expr: rate(rhizome_headers_of_unknown_formats_total[2m]) > 0
        for: 3m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps getting blocks of a format that only a later release reads"

      - alert: RhizomeRostersDiffer
        expr: count by (network) (count by (network, roster) (rhizome_info)) > 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The nodes of {{ $labels.network }} hold different rosters"

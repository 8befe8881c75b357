# Prometheus alert rules. `promtool test rules alerts.test.yml` tests them, and
# docs/operating.md says what to do about each.
#
# Every coordinator reports on the whole fleet, so their series are merged. To watch several
# clusters from one Prometheus, give each cluster's targets a `cluster` label.
groups:
  - name: shardtide
    rules:
      - alert: ShardtideMarginLow
        expr: min by (cluster) (shardtide_margin_shards / shardtide_tolerate_shards) < 0.5
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Over half of f has failed. Bring the nodes back or advance the epoch, and let them heal.

      - alert: ShardtideMarginGone
        expr: min by (cluster) (shardtide_margin_shards) <= 0 and on (cluster) shardtide_epoch > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: No more shards can fail within f. Bring the nodes back or advance the epoch, and let them heal.

      - alert: ShardtideDomainOverF
        expr: max by (cluster) (shardtide_fullest_domain_shards - shardtide_tolerate_shards) > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: One failure domain holds over f shards of a volume. Add racks or bring them back, and advance the epoch.

      - alert: ShardtideDataLost
        expr: max by (cluster) (shardtide_lost_stripes) > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: Too few nodes have some blobs. `shardtide status` names them. Wipe no disk.

      # Editors retry, so the refusals of one moment, as in a failover, are no reason to wake anybody.
      - alert: ShardtideUploadsRefused
        expr: sum by (cluster, cause) (increase(shardtide_uploads_refused_total[2m])) > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "Uploads keep being refused (cause: {{ $labels.cause }}). The gateways' logs have the details."

      - alert: ShardtideOverloaded
        expr: max by (cluster, transfer, bottleneck) (max_over_time(shardtide_shedding[2m])) == 1
        for: 3m
        labels: { severity: warning }
        annotations:
          summary: "Gateways are shedding {{ $labels.transfer }}s (bottleneck: {{ $labels.bottleneck }}). See docs/overload.md."

      # A load balancer sends such a gateway no uploads, so it refuses none.
      - alert: ShardtideGatewayNotReady
        expr: shardtide_ready == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: The gateway {{ $labels.instance }} can't save uploads. Its /readyz says why.

      - alert: ShardtideChangeLate
        expr: >
          max by (cluster) (
            (shardtide_change_elapsed_seconds + shardtide_change_left_seconds)
              / shardtide_change_bound_seconds
          ) > 0.99
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The change will run to its bound, or past it. `shardtide status` says what it waits for.

      - alert: ShardtideChangeGaveUp
        expr: max by (cluster) (shardtide_nodes_given_up_on) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The last change gave up on nodes that are still not ready. `shardtide status` names them.

      # New nodes make room only once a change has finished, which takes days. The coordinators say how
      # full the fleet is by then, once they have seen a day's uploads.
      - alert: ShardtideFleetFilling
        expr: >
          max by (cluster) (shardtide_fill_ahead_ratio >= shardtide_refuse_uploads_at_ratio)
          or max by (cluster) (
            shardtide_fill_ratio > shardtide_refuse_uploads_at_ratio - 0.1
              or shardtide_fill_ratio > 0.5
                and predict_linear(shardtide_fill_ratio[1d], 14 * 86400) > shardtide_refuse_uploads_at_ratio
          ) unless max by (cluster) (shardtide_fill_ahead_ratio > 0)
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: The fleet is nearly full, or will be full in two weeks. Add nodes.

      - alert: ShardtideFleetFull
        expr: max by (cluster) (shardtide_fill_ratio >= shardtide_refuse_uploads_at_ratio)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The fleet is full, and refuses uploads. Add nodes and advance the epoch, or delete.

      - alert: ShardtideNodeSick
        expr: max by (cluster, name, fault) (shardtide_node_fault_seconds) > 300
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.name }} is sick ({{ $labels.fault }}). Mend it, or retire it."

      - alert: ShardtideDeletionDelaySkipped
        expr: max by (cluster) (shardtide_nodes_low_on_space) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Nodes that are low on space delete without the delay. `shardtide status` names them.

      # It goes on for an hour, so that somebody sees it.
      - alert: ShardtideMuchDeleted
        expr: max by (cluster) (max_over_time(shardtide_recent_deletions[1h])) >= 1000
        labels: { severity: warning }
        annotations:
          summary: Much was deleted or overwritten at once. If that was a mistake, see docs/undelete.md.

      - alert: ShardtideScrubOverdue
        expr: shardtide_scrub_age_seconds > 45 * 86400
        labels: { severity: warning }
        annotations:
          summary: A node has not checked its whole disk in 45 days. Raise the repair rate.

      - alert: ShardtideMemoryFault
        expr: shardtide_memory_faults_total > 0
        labels: { severity: warning }
        annotations:
          summary: An upload has changed in a gateway's memory. Test that machine's memory.

      - alert: ShardtideMirrorBehind
        expr: shardtide_mirror_lag_seconds > 3600 or up{job="shardtide-mirror"} == 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: The mirror {{ $labels.instance }} is over an hour behind, or doesn't run. Its log says why.

      - alert: ShardtideReadsUnrecorded
        expr: >
          shardtide_reads_failed_saves >= 20
            or increase(shardtide_reads_missed_total[1h]) > 0
            or increase(shardtide_reads_disk_failures_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: The gateway {{ $labels.instance }} can't keep or save its record of reads. Its log says why.

      # A process that was stopped cleanly is not dead. One that has been dead for a day is forgotten.
      - alert: ShardtideProcessDead
        expr: max by (cluster, role, name) (shardtide_process_dead) == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: The {{ $labels.role }} {{ $labels.name }} is dead. Start it again.

      # A coordinator that starts while the ledger is away serves no metrics, hence the `absent`.
      # That knows no cluster, so of several its gateways tell which has none.
      - alert: ShardtideLedgerAway
        expr: >
          min by (cluster) (shardtide_ledger_age_seconds) > 10
            or absent(shardtide_ledger_age_seconds)
            or (group by (cluster) (shardtide_ready) unless on (cluster) shardtide_ledger_age_seconds)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: No coordinator reaches the ledger, so nothing can be saved. See docs/ledger.md.

      - alert: ShardtideFailoverAtRisk
        expr: shardtide_ledger_server_down_seconds > 120
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.server }} doesn't work on {{ $labels.instance }}, so the ledger may be unable to fail over."

      - alert: ShardtideBackupOld
        expr: time() - shardtide_ledger_backup_timestamp_seconds > 2 * shardtide_ledger_backup_interval_seconds
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has missed two backups of the ledger. Its log says why."

      - alert: ShardtideSnapshotOld
        expr: min by (cluster) (shardtide_snapshot_age_seconds) > 3 * 86400
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: No gateway has taken a snapshot of the catalog for three days. See docs/ledger.md.

      - alert: ShardtideLedgerRestored
        expr: max by (cluster) (shardtide_ledger_restored) == 1
        labels: { severity: critical }
        annotations:
          summary: The ledger is older than the nodes, and must be rebuilt. See docs/ledger.md.

      - alert: ShardtideLedgerWentBack
        expr: max by (cluster) (shardtide_forgotten_stripes) > 0
        labels: { severity: critical }
        annotations:
          summary: The ledger has lost certified stripes. Stop the coordinators, and see docs/ledger.md.

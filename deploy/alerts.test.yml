# A check with no `exp_alerts` expects silence.
rule_files: [alerts.yml]
tests:
  - name: the margin shrinks, and two coordinators raise one alert
    interval: 1m
    input_series:
      - { series: 'shardtide_margin_shards{instance="c1"}', values: '50x9 40x9 0x9' }
      - { series: 'shardtide_tolerate_shards{instance="c1"}', values: '100x30' }
      - { series: 'shardtide_epoch{instance="c1"}', values: '3x30' }
      - { series: 'shardtide_margin_shards{instance="c2"}', values: '50x9 40x9 0x9' }
      - { series: 'shardtide_tolerate_shards{instance="c2"}', values: '100x30' }
      - { series: 'shardtide_epoch{instance="c2"}', values: '3x30' }
    alert_rule_test:
      - { eval_time: 9m, alertname: ShardtideMarginLow }
      - { eval_time: 12m, alertname: ShardtideMarginLow }
      - eval_time: 16m
        alertname: ShardtideMarginLow
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: Over half of f has failed. Bring the nodes back or advance the epoch, and let them heal.
      - { eval_time: 19m, alertname: ShardtideMarginGone }
      - eval_time: 22m
        alertname: ShardtideMarginGone
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: No more shards can fail within f. Bring the nodes back or advance the epoch, and let them heal.

  - name: a rack holds f shards, and then more
    interval: 1m
    input_series:
      - { series: 'shardtide_fullest_domain_shards{instance="c1"}', values: '100x59 112x50' }
      - { series: 'shardtide_tolerate_shards{instance="c1"}', values: '100x110' }
    alert_rule_test:
      - { eval_time: 50m, alertname: ShardtideDomainOverF }
      - eval_time: 100m
        alertname: ShardtideDomainOverF
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: One failure domain holds over f shards of a volume. Add racks or bring them back, and advance the epoch.

  - name: a change is called late before it reaches its bound
    interval: 1m
    input_series:
      - { series: 'shardtide_change_elapsed_seconds{instance="c1"}', values: '0+60x30' }
      - { series: 'shardtide_change_left_seconds{instance="c1"}', values: '3000-60x9 4000x20' }
      - { series: 'shardtide_change_bound_seconds{instance="c1"}', values: '3600x30' }
    alert_rule_test:
      - { eval_time: 9m, alertname: ShardtideChangeLate }
      - eval_time: 16m
        alertname: ShardtideChangeLate
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: The change will run to its bound, or past it. `shardtide status` says what it waits for.

  - name: fleets that are full, nearly full and filling fast, but not one that is steady
    interval: 5m
    input_series:
      - { series: 'shardtide_fill_ratio{cluster="full"}', values: 0.8x24 }
      - { series: 'shardtide_refuse_uploads_at_ratio{cluster="full"}', values: 0.8x24 }
      - { series: 'shardtide_fill_ratio{cluster="nearly"}', values: 0.72x24 }
      - { series: 'shardtide_fill_ahead_ratio{cluster="nearly"}', values: 0x24 }
      - { series: 'shardtide_refuse_uploads_at_ratio{cluster="nearly"}', values: 0.8x24 }
      - { series: 'shardtide_fill_ratio{cluster="filling"}', values: 0.6+0.0001x24 }
      - { series: 'shardtide_refuse_uploads_at_ratio{cluster="filling"}', values: 0.8x24 }
      - { series: 'shardtide_fill_ratio{cluster="steady"}', values: 0.65x24 }
      - { series: 'shardtide_refuse_uploads_at_ratio{cluster="steady"}', values: 0.8x24 }
    alert_rule_test:
      - { eval_time: 30m, alertname: ShardtideFleetFilling }
      - eval_time: 2h
        alertname: ShardtideFleetFilling
        exp_alerts:
          - exp_labels: { severity: warning, cluster: full }
            exp_annotations:
              summary: The fleet is nearly full, or will be full in two weeks. Add nodes.
          - exp_labels: { severity: warning, cluster: nearly }
            exp_annotations:
              summary: The fleet is nearly full, or will be full in two weeks. Add nodes.
          - exp_labels: { severity: warning, cluster: filling }
            exp_annotations:
              summary: The fleet is nearly full, or will be full in two weeks. Add nodes.
      - eval_time: 10m
        alertname: ShardtideFleetFull
        exp_alerts:
          - exp_labels: { severity: critical, cluster: full }
            exp_annotations:
              summary: The fleet is full, and refuses uploads. Add nodes and advance the epoch, or delete.

  - name: once the growth is known, it decides whether a fleet is filling
    interval: 5m
    input_series:
      - { series: 'shardtide_fill_ratio{cluster="growing"}', values: 0.4x24 }
      - { series: 'shardtide_fill_ahead_ratio{cluster="growing"}', values: 0.81x24 }
      - { series: 'shardtide_refuse_uploads_at_ratio{cluster="growing"}', values: 0.8x24 }
      - { series: 'shardtide_fill_ratio{cluster="sized"}', values: 0.75x24 }
      - { series: 'shardtide_fill_ahead_ratio{cluster="sized"}', values: 0.79x24 }
      - { series: 'shardtide_refuse_uploads_at_ratio{cluster="sized"}', values: 0.8x24 }
    alert_rule_test:
      - eval_time: 2h
        alertname: ShardtideFleetFilling
        exp_alerts:
          - exp_labels: { severity: warning, cluster: growing }
            exp_annotations:
              summary: The fleet is nearly full, or will be full in two weeks. Add nodes.

  - name: a sick node, and an overdue scrub
    interval: 1m
    input_series:
      - { series: 'shardtide_node_fault_seconds{instance="c1",name="n1",fault="write_errors"}', values: '_x4 0+60x10' }
      - { series: 'shardtide_node_fault_seconds{instance="c2",name="n1",fault="write_errors"}', values: '_x4 1+60x10' }
      - { series: 'shardtide_scrub_age_seconds{instance="n1"}', values: '3887700+60x9 0x5' }
    alert_rule_test:
      - { eval_time: 8m, alertname: ShardtideNodeSick }
      - eval_time: 11m
        alertname: ShardtideNodeSick
        exp_alerts:
          - exp_labels: { severity: warning, name: n1, fault: write_errors }
            exp_annotations:
              summary: n1 is sick (write_errors). Mend it, or retire it.
      - { eval_time: 4m, alertname: ShardtideScrubOverdue }
      - eval_time: 8m
        alertname: ShardtideScrubOverdue
        exp_alerts:
          - exp_labels: { severity: warning, instance: n1 }
            exp_annotations:
              summary: A node has not checked its whole disk in 45 days. Raise the repair rate.
      - { eval_time: 11m, alertname: ShardtideScrubOverdue }

  - name: a bit flips in a gateway
    interval: 1m
    input_series:
      - { series: 'shardtide_memory_faults_total{instance="g1"}', values: '0 0 1 1' }
    alert_rule_test:
      - { eval_time: 1m, alertname: ShardtideMemoryFault }
      - eval_time: 3m
        alertname: ShardtideMemoryFault
        exp_alerts:
          - exp_labels: { severity: warning, instance: g1 }
            exp_annotations:
              summary: An upload has changed in a gateway's memory. Test that machine's memory.

  - name: a mirror falls behind, and another has stopped
    interval: 1m
    input_series:
      - { series: 'shardtide_mirror_lag_seconds{instance="m1"}', values: '1x9 4000+60x30' }
      - { series: 'up{job="shardtide-mirror", instance="m2"}', values: '1x9 0x30' }
    alert_rule_test:
      - { eval_time: 20m, alertname: ShardtideMirrorBehind }
      - eval_time: 30m
        alertname: ShardtideMirrorBehind
        exp_alerts:
          - exp_labels: { severity: warning, instance: m1 }
            exp_annotations:
              summary: The mirror m1 is over an hour behind, or doesn't run. Its log says why.
          - exp_labels: { severity: warning, instance: m2, job: shardtide-mirror }
            exp_annotations:
              summary: The mirror m2 is over an hour behind, or doesn't run. Its log says why.

  - name: a gateway can't save its reads
    interval: 1m
    input_series:
      - { series: 'shardtide_reads_failed_saves{instance="g1"}', values: '0+2x12' }
    alert_rule_test:
      - { eval_time: 9m, alertname: ShardtideReadsUnrecorded }
      - eval_time: 11m
        alertname: ShardtideReadsUnrecorded
        exp_alerts:
          - exp_labels: { severity: warning, instance: g1 }
            exp_annotations:
              summary: The gateway g1 can't keep or save its record of reads. Its log says why.

  - name: no coordinator runs in one of two clusters
    interval: 1m
    input_series:
      - { series: 'shardtide_ledger_age_seconds{cluster="a"}', values: '0x9' }
      - { series: 'shardtide_ready{cluster="a"}', values: '1x9' }
      - { series: 'shardtide_ready{cluster="b"}', values: '0x9' }
    alert_rule_test:
      - eval_time: 4m
        alertname: ShardtideLedgerAway
        exp_alerts:
          - exp_labels: { severity: critical, cluster: b }
            exp_annotations:
              summary: No coordinator reaches the ledger, so nothing can be saved. See docs/ledger.md.

  - name: the ledger is away for one coordinator, then for both, then no coordinator runs
    interval: 1m
    input_series:
      - { series: 'shardtide_ledger_age_seconds{instance="c1"}', values: '0+60x9 0x4' }
      - { series: 'shardtide_ledger_age_seconds{instance="c2"}', values: '0x4 60+60x4 0x4' }
      - { series: 'shardtide_ledger_restored{instance="c1"}', values: '0x9 1x4' }
    alert_rule_test:
      - { eval_time: 4m, alertname: ShardtideLedgerAway }
      - eval_time: 7m
        alertname: ShardtideLedgerAway
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: No coordinator reaches the ledger, so nothing can be saved. See docs/ledger.md.
      - { eval_time: 12m, alertname: ShardtideLedgerAway }
      - eval_time: 25m
        alertname: ShardtideLedgerAway
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: No coordinator reaches the ledger, so nothing can be saved. See docs/ledger.md.
      - { eval_time: 9m, alertname: ShardtideLedgerRestored }
      - eval_time: 11m
        alertname: ShardtideLedgerRestored
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: The ledger is older than the nodes, and must be rebuilt. See docs/ledger.md.

  - name: uploads that keep being refused, but not those of one moment
    interval: 1m
    input_series:
      - { series: 'shardtide_uploads_refused_total{instance="g1",cause="coordinator"}', values: 0 0 90x20 }
      - { series: 'shardtide_uploads_refused_total{instance="g1",cause="nodes"}', values: 0x9 1+1x10 }
      - { series: 'shardtide_uploads_refused_total{instance="g2",cause="nodes"}', values: 0x20 }
      - { series: 'shardtide_ready{instance="g1"}', values: 1 0 1x20 }
      - { series: 'shardtide_ready{instance="g2"}', values: 1x9 0x10 }
    alert_rule_test:
      - { eval_time: 8m, alertname: ShardtideUploadsRefused }
      - { eval_time: 8m, alertname: ShardtideGatewayNotReady }
      - eval_time: 16m
        alertname: ShardtideUploadsRefused
        exp_alerts:
          - exp_labels: { severity: critical, cause: nodes }
            exp_annotations: { summary: "Uploads keep being refused (cause: nodes). The gateways' logs have the details." }
      - eval_time: 16m
        alertname: ShardtideGatewayNotReady
        exp_alerts:
          - exp_labels: { severity: critical, instance: g2 }
            exp_annotations: { summary: "The gateway g2 can't save uploads. Its /readyz says why." }

  - name: an overload that lasts names its bottleneck, and a burst raises nothing
    interval: 1m
    input_series:
      - { series: 'shardtide_shedding{instance="g1",transfer="upload",bottleneck="disks"}', values: 0x9 1x10 }
      - { series: 'shardtide_shedding{instance="g2",transfer="upload",bottleneck="disks"}', values: 0x9 1x10 }
      - { series: 'shardtide_shedding{instance="g1",transfer="read",bottleneck="ledger"}', values: 0 1 0x18 }
    alert_rule_test:
      - { eval_time: 4m, alertname: ShardtideOverloaded }
      - eval_time: 15m
        alertname: ShardtideOverloaded
        exp_alerts:
          - exp_labels: { severity: warning, transfer: upload, bottleneck: disks }
            exp_annotations: { summary: "Gateways are shedding uploads (bottleneck: disks). See docs/overload.md." }

  - name: a dead gateway raises one alert, and a restart none
    interval: 1m
    input_series:
      - { series: 'shardtide_process_dead{instance="c1",role="gateway",name="g1"}', values: 0 0 1x9 }
      - { series: 'shardtide_process_dead{instance="c2",role="gateway",name="g1"}', values: 0 0 1x9 }
      - { series: 'shardtide_process_dead{instance="c1",role="standby",name="db2"}', values: 0x4 1 0x5 }
    alert_rule_test:
      - eval_time: 5m
        alertname: ShardtideProcessDead
        exp_alerts:
          - exp_labels: { severity: warning, role: gateway, name: g1 }
            exp_annotations: { summary: The gateway g1 is dead. Start it again. }

  - name: a burst of deletions raises one alert, which outlasts it
    interval: 1m
    input_series:
      - { series: 'shardtide_recent_deletions{instance="c1",what="objects"}', values: 999x9 1000x9 0x80 }
      - { series: 'shardtide_recent_deletions{instance="c2",what="blobs"}', values: 999x9 1000x9 0x80 }
    alert_rule_test:
      - { eval_time: 9m, alertname: ShardtideMuchDeleted }
      - eval_time: 70m
        alertname: ShardtideMuchDeleted
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: Much was deleted or overwritten at once. If that was a mistake, see docs/undelete.md.
      - { eval_time: 90m, alertname: ShardtideMuchDeleted }

  - name: the catalog's snapshot is overdue after three days
    interval: 1m
    input_series:
      - { series: 'shardtide_snapshot_age_seconds{instance="c1"}', values: 259200x69 259201x69 60x9 }
    alert_rule_test:
      - { eval_time: 69m, alertname: ShardtideSnapshotOld }
      - eval_time: 135m
        alertname: ShardtideSnapshotOld
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: No gateway has taken a snapshot of the catalog for three days. See docs/ledger.md.
      - { eval_time: 145m, alertname: ShardtideSnapshotOld }

  - name: counts that should be zero
    interval: 1m
    input_series:
      - { series: 'shardtide_lost_stripes{instance="c1"}', values: 0x9 2x9 }
      - { series: 'shardtide_nodes_given_up_on{instance="c1"}', values: 0x9 2x9 }
      - { series: 'shardtide_nodes_low_on_space{instance="c1"}', values: 0x9 2x9 }
      - { series: 'shardtide_forgotten_stripes{instance="c1"}', values: 0x9 2x9 }
    alert_rule_test:
      - { eval_time: 9m, alertname: ShardtideDataLost }
      - eval_time: 16m
        alertname: ShardtideDataLost
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: Too few nodes have some blobs. `shardtide status` names them. Wipe no disk.
      - { eval_time: 9m, alertname: ShardtideChangeGaveUp }
      - eval_time: 16m
        alertname: ShardtideChangeGaveUp
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: The last change gave up on nodes that are still not ready. `shardtide status` names them.
      - { eval_time: 9m, alertname: ShardtideDeletionDelaySkipped }
      - eval_time: 16m
        alertname: ShardtideDeletionDelaySkipped
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: Nodes that are low on space delete without the delay. `shardtide status` names them.
      - { eval_time: 9m, alertname: ShardtideLedgerWentBack }
      - eval_time: 16m
        alertname: ShardtideLedgerWentBack
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: The ledger has lost certified stripes. Stop the coordinators, and see docs/ledger.md.

  - name: one server's backups stop, and another's go on
    interval: 1m
    input_series:
      - { series: 'shardtide_ledger_backup_timestamp_seconds{instance="db1"}', values: '0x200' }
      - { series: 'shardtide_ledger_backup_timestamp_seconds{instance="db2"}', values: '0x60 3600x60 7200x80' }
      - { series: 'shardtide_ledger_backup_interval_seconds{instance="db1"}', values: '3600x200' }
      - { series: 'shardtide_ledger_backup_interval_seconds{instance="db2"}', values: '3600x200' }
    alert_rule_test:
      - { eval_time: 170m, alertname: ShardtideBackupOld }
      - eval_time: 190m
        alertname: ShardtideBackupOld
        exp_alerts:
          - exp_labels: { severity: warning, instance: db1 }
            exp_annotations:
              summary: db1 has missed two backups of the ledger. Its log says why.

  - name: one machine's etcd stays down, and another's restarts
    interval: 1m
    input_series:
      - { series: 'shardtide_ledger_server_down_seconds{instance="db1",server="etcd"}', values: '0+60x5' }
      - { series: 'shardtide_ledger_server_down_seconds{instance="db2",server="etcd"}', values: '0 0 0 9 0' }
    alert_rule_test:
      - eval_time: 3m
        alertname: ShardtideFailoverAtRisk
        exp_alerts:
          - exp_labels: { severity: warning, instance: db1, server: etcd }
            exp_annotations:
              summary: etcd doesn't work on db1, so the ledger may be unable to fail over.

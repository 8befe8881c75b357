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

  - name: full and fast-filling disks, but not one that is being handed its share
    interval: 5m
    input_series:
      - { series: 'shardtide_stored_bytes{instance="full"}', values: '850x24' }
      - { series: 'shardtide_capacity_bytes{instance="full"}', values: '1000x24' }
      - { series: 'shardtide_owed_slivers{instance="full"}', values: '0x24' }
      - { series: 'shardtide_stored_bytes{instance="filling"}', values: '600+1x24' }
      - { series: 'shardtide_capacity_bytes{instance="filling"}', values: '1000x24' }
      - { series: 'shardtide_owed_slivers{instance="filling"}', values: '0x24' }
      - { series: 'shardtide_stored_bytes{instance="steady"}', values: '700x24' }
      - { series: 'shardtide_capacity_bytes{instance="steady"}', values: '1000x24' }
      - { series: 'shardtide_owed_slivers{instance="steady"}', values: '0x24' }
      - { series: 'shardtide_stored_bytes{instance="incoming"}', values: '600+1x24' }
      - { series: 'shardtide_capacity_bytes{instance="incoming"}', values: '1000x24' }
      - { series: 'shardtide_owed_slivers{instance="incoming"}', values: '9x24' }
    alert_rule_test:
      - { eval_time: 30m, alertname: ShardtideDiskFilling }
      - eval_time: 2h
        alertname: ShardtideDiskFilling
        exp_alerts:
          - exp_labels: { severity: warning, instance: full }
            exp_annotations:
              summary: A node is over 80% full, or will be 90% in two weeks. Add nodes.
          - exp_labels: { severity: warning, instance: filling }
            exp_annotations:
              summary: A node is over 80% full, or will be 90% in two weeks. Add nodes.

  - name: a stuck disk, and an overdue scrub
    interval: 1m
    input_series:
      - { series: 'shardtide_disk_failing{instance="n1"}', values: '0x4 1x10' }
      - { series: 'shardtide_scrub_age_seconds{instance="n1"}', values: '3887700+60x9 0x5' }
    alert_rule_test:
      - { eval_time: 4m, alertname: ShardtideDiskStuck }
      - eval_time: 11m
        alertname: ShardtideDiskStuck
        exp_alerts:
          - exp_labels: { severity: warning, instance: n1 }
            exp_annotations:
              summary: A node's disk takes no writes, or hangs. Free some space, or retire the node.
      - { eval_time: 4m, alertname: ShardtideScrubOverdue }
      - eval_time: 8m
        alertname: ShardtideScrubOverdue
        exp_alerts:
          - exp_labels: { severity: warning, instance: n1 }
            exp_annotations:
              summary: A node has not checked its whole disk in 45 days. Raise the repair rate.
      - { eval_time: 11m, alertname: ShardtideScrubOverdue }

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

# Run with: promtool test rules alerts.test.yml
rule_files: [alerts.yml]
tests:
  - name: a second ledger goes wholly silent, under a job of any name
    interval: 1m
    input_series:
      - {series: 'up{job="tidewater", instance="a:1"}', values: 1x10}
      - {series: 'tidewater_replicas{job="tidewater", instance="a:1", ledger="alder"}', values: 3x10}
      - {series: 'up{job="birch", instance="b:1"}', values: 1 1 0x8}
      - {series: 'tidewater_replicas{job="birch", instance="b:1", ledger="birch"}', values: 3 3 stale}
      - {series: 'up{job="tidewater-cove", instance="c:1"}', values: 0x10}
      - {series: 'up{job="printer", instance="p:1"}', values: 0x10}
    alert_rule_test:
      - eval_time: 1m
        alertname: TidewaterLedgerSilent
      - eval_time: 4m
        alertname: TidewaterLedgerSilent
        exp_alerts:
          - exp_labels: {severity: page, ledger: birch}
            exp_annotations: {summary: No replica of birch answers}
      - eval_time: 4m
        alertname: TidewaterNoMetrics
        exp_alerts:
          - exp_labels: {severity: page, job: birch, instance: "b:1"}
            exp_annotations: {summary: "b:1 does not answer"}
          - exp_labels: {severity: page, job: tidewater-cove, instance: "c:1"}
            exp_annotations: {summary: "c:1 does not answer"}

  - name: a leader stays uncovered, and another has only just become so
    interval: 15s
    input_series:
      - {series: 'tidewater_replica_leader{ledger="alder"}', values: 1x8}
      - {series: 'tidewater_covered{ledger="alder"}', values: 1 0x7}
      - {series: 'tidewater_replica_leader{ledger="birch"}', values: 1x8}
      - {series: 'tidewater_covered{ledger="birch"}', values: 1x7 0}
    alert_rule_test:
      - eval_time: 2m
        alertname: TidewaterUncovered
        exp_alerts:
          - exp_labels: {severity: page, ledger: alder}
            exp_annotations: {summary: alder is not covered by its keeper; losing its machines now would lose work}

  - name: one disk is filling, one is nearly full, and one is steady
    interval: 1m
    input_series:
      - {series: 'tidewater_disk_free_bytes{instance="a:1"}', values: 900000-1000x120}
      - {series: 'tidewater_disk_free_bytes{instance="b:1"}', values: 40000x120}
      - {series: 'tidewater_disk_free_bytes{instance="c:1"}', values: 500000x120}
      - {series: 'tidewater_disk_size_bytes{instance="a:1"}', values: 1000000x120}
      - {series: 'tidewater_disk_size_bytes{instance="b:1"}', values: 1000000x120}
      - {series: 'tidewater_disk_size_bytes{instance="c:1"}', values: 1000000x120}
    alert_rule_test:
      - eval_time: 2h
        alertname: TidewaterDiskFilling
        exp_alerts:
          - exp_labels: {severity: ticket, instance: "a:1"}
            exp_annotations: {summary: "The disk at a:1 is over 80% full, or will be full within a day"}
          - exp_labels: {severity: ticket, instance: "b:1"}
            exp_annotations: {summary: "The disk at b:1 is over 80% full, or will be full within a day"}
      - eval_time: 2h
        alertname: TidewaterDiskNearlyFull
        exp_alerts:
          - exp_labels: {severity: page, instance: "b:1"}
            exp_annotations: {summary: "The disk at b:1 is over 95% full, and a full disk halts its host"}

  - name: one heap stays full, and one is only waiting for a collection
    interval: 1m
    input_series:
      - {series: 'tidewater_process_heap_after_gc_bytes{instance="a:1"}', values: 90x10}
      - {series: 'tidewater_process_heap_after_gc_bytes{instance="b:1"}', values: 90x6 30 90x2}
      - {series: 'tidewater_heap_max_bytes{instance="a:1"}', values: 100x10}
      - {series: 'tidewater_heap_max_bytes{instance="b:1"}', values: 100x10}
    alert_rule_test:
      - eval_time: 10m
        alertname: TidewaterHeapFilling
        exp_alerts:
          - exp_labels: {severity: page, instance: "a:1"}
            exp_annotations: {summary: "The heap at a:1 stays over 80% full after collections"}

  - name: overdue locks count at a lone survivor, and not at a replica that is only behind
    interval: 1m
    input_series:
      - {series: 'tidewater_overdue_locks{instance="a:1", ledger="alder"}', values: 2x5}
      - {series: 'tidewater_replica_caught_up{instance="a:1", ledger="alder"}', values: 0x5}
      - {series: 'tidewater_overdue_locks{instance="b:1", ledger="birch"}', values: 2x5}
      - {series: 'tidewater_replica_caught_up{instance="b:1", ledger="birch"}', values: 0x5}
      - {series: 'tidewater_overdue_locks{instance="b:2", ledger="birch"}', values: 0x5}
      - {series: 'tidewater_replica_caught_up{instance="b:2", ledger="birch"}', values: 1x5}
    alert_rule_test:
      - eval_time: 2m
        alertname: TidewaterOverdueLocks
        exp_alerts:
          - exp_labels: {severity: page, instance: "a:1", ledger: alder}
            exp_annotations: {summary: alder has locks past their rung; its path to the cash root is cut}

  - name: a limit that is nearly reached is a ticket that names its remedy
    interval: 1m
    input_series:
      - {series: 'tidewater_limit{ledger="alder", limit="accounts"}', values: 100x10}
      - {series: 'tidewater_limit_used{ledger="alder", limit="accounts"}', values: 80x10}
      - {series: 'tidewater_limit{ledger="alder", limit="kept_instructions"}', values: 100x10}
      - {series: 'tidewater_limit_used{ledger="alder", limit="kept_instructions"}', values: 70x10}
      - {series: 'tidewater_alarms{ledger="alder", alarm="accounts_near_limit"}', values: 1x10}
      - {series: 'tidewater_replica_leader{ledger="alder"}', values: 1x10}
    alert_rule_test:
      - {eval_time: 6m, alertname: TidewaterAlarm, exp_alerts: []}
      - eval_time: 6m
        alertname: TidewaterNearLimit
        exp_alerts:
          - exp_labels: {severity: ticket, ledger: alder, limit: accounts}
            exp_annotations: {summary: alder is near a limit; run tidewater limits --raise accounts=N}

  - name: a damaged object counts at whichever replica meets it
    interval: 1m
    input_series:
      - {series: 'tidewater_alarms{instance="a:2", ledger="alder", alarm="store_damaged"}', values: 1x2}
      - {series: 'tidewater_replica_leader{instance="a:2", ledger="alder"}', values: 0x2}
    alert_rule_test:
      - eval_time: 1m
        alertname: TidewaterStoreDamaged
        exp_alerts:
          - exp_labels: {severity: page, instance: "a:2", ledger: alder, alarm: store_damaged}
            exp_annotations: {summary: "a:2 has met a missing or damaged object; put it back"}

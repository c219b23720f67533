# Example alert rules for one operator. They assume the default ladder and a scrape every 15 s or less.
# The two limits on locked value are placeholders: set them from your own books.
groups:
  - name: tidewater
    rules:
      - alert: TidewaterClaimRunningOut
        expr: tidewater_claim_least_time_left_seconds < 3 and tidewater_replica_leader == 1
        labels: {severity: page}
        annotations:
          summary: "A claim at {{ $labels.ledger }} has no outcome, and {{ $value }} s to its cut-off"

      - alert: TidewaterClaimsArriveLate
        expr: tidewater_claim_least_recent_margin_seconds < 0.5 and tidewater_replica_leader == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Claims pass {{ $labels.ledger }} with almost no time left"

      - alert: TidewaterOverdueLocks
        expr: >-
          tidewater_overdue_locks > 0 and tidewater_replica_caught_up == 1
          or tidewater_overdue_locks > 0 and on (ledger) sum by (ledger) (tidewater_replica_caught_up) == 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.ledger }} has locks past their rung; its path to the cash root is cut"

      - alert: TidewaterMuchCashLocked
        expr: min_over_time(tidewater_locked_cash{currency="USD"}[1m]) > 1e9
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.ledger }} has had over a billion {{ $labels.currency }} locked for a minute"

      - alert: TidewaterManySecuritiesLocked
        expr: min_over_time(tidewater_locked_securities_units[1m]) > 1e8
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.ledger }} has had over 100 million shares locked for a minute"

      - alert: TidewaterFrozen
        expr: tidewater_frozen == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.ledger }} is frozen; run tidewater condition"

      - alert: TidewaterAlarm
        expr: tidewater_alarms{alarm!~".*_near_limit|history_incomplete|history_over_budget|store_.*|postings_expiring"} > 0 and ignoring (alarm) tidewater_replica_leader == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.ledger }} has raised {{ $labels.alarm }}"

      - alert: TidewaterStoreDamaged
        expr: tidewater_alarms{alarm="store_damaged"} > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has met a missing or damaged object; put it back"

      - alert: TidewaterUncovered
        expr: tidewater_covered == 0 and tidewater_replica_leader == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.ledger }} is not covered by its keeper; losing its machines now would lose work"

      - alert: TidewaterLeftClosed
        expr: tidewater_draining == 1 or tidewater_suspended_children > 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.ledger }} is still draining, or has a suspended child"

      - alert: TidewaterMemoryNearLimit
        expr: tidewater_memory_used_bytes > 0.75 * (tidewater_memory_limit_bytes > 0)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.ledger }} has used three quarters of its memory limit"

      - alert: TidewaterNearLimit
        expr: tidewater_limit_used{limit!="memory_mib"} >= 0.75 * tidewater_limit
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.ledger }} is near a limit; run tidewater limits --raise {{ $labels.limit }}=N"

      - alert: TidewaterHistoryIncomplete
        expr: tidewater_alarms{alarm="history_incomplete"} > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is still fetching history; keep the other replicas' disks"

      - alert: TidewaterOldPostings
        expr: tidewater_alarms{alarm=~"history_over_budget|store_unreachable|postings_expiring"} > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has raised {{ $labels.alarm }}; see docs/operate/object-store.md"

      - alert: TidewaterQueueDelay
        expr: tidewater_queue_delay_seconds > 0.25
        for: 3m
        labels: {severity: ticket}
        annotations:
          summary: "Work waits at {{ $labels.ledger }} for longer than one hop's margin"

      - alert: TidewaterNoQuorum
        expr: sum by (ledger) (tidewater_replica_caught_up * tidewater_replica_knows_leader) <= max by (ledger) (tidewater_replicas) / 2
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.ledger }} has no majority"

      - alert: TidewaterReplicaDiverged
        expr: tidewater_replica_diverged == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has other books for {{ $labels.ledger }} than its peers, and has stopped"

      - alert: TidewaterReplicaMissing
        expr: sum by (ledger) (tidewater_replica_caught_up) < max by (ledger) (tidewater_replicas)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "A replica of {{ $labels.ledger }} is down or has not caught up"

      - alert: TidewaterNoMetrics
        expr: up{job=~"tidewater.*"} == 0 or (up == 0 and on (job, instance) max_over_time(tidewater_replicas[1d]))
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} does not answer"

      # A ledger with no replica left has no series, so no rule on its majority can fire.
      - alert: TidewaterLedgerSilent
        expr: max by (ledger) (max_over_time(tidewater_replicas[1d])) unless max by (ledger) (tidewater_replicas)
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "No replica of {{ $labels.ledger }} answers"

      - alert: TidewaterDiskFilling
        expr: tidewater_disk_free_bytes / tidewater_disk_size_bytes < 0.2 or predict_linear(tidewater_disk_free_bytes[6h], 86400) < 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "The disk at {{ $labels.instance }} is over 80% full, or will be full within a day"

      - alert: TidewaterDiskNearlyFull
        expr: tidewater_disk_free_bytes / tidewater_disk_size_bytes < 0.05
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The disk at {{ $labels.instance }} is over 95% full, and a full disk halts its host"

      - alert: TidewaterHeapFilling
        expr: tidewater_process_heap_after_gc_bytes / tidewater_heap_max_bytes > 0.8
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The heap at {{ $labels.instance }} stays over 80% full after collections"

      - alert: TidewaterFollowerLags
        expr: tidewater_follower_lag_entries > 1000 or tidewater_follower_heard == 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "Replica {{ $labels.follower }} of {{ $labels.ledger }} lags or is silent"

      - alert: TidewaterFrequentElections
        expr: delta(tidewater_replica_term[10m]) > 5
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.ledger }} keeps changing its leader"

      - alert: TidewaterSlowSyncs
        expr: rate(tidewater_host_sync_seconds_total[5m]) / rate(tidewater_host_syncs_total[5m]) > 0.02 or tidewater_host_longest_sync_seconds > 0.25
        for: 3m
        labels: {severity: ticket}
        annotations:
          summary: "The disk at {{ $labels.instance }} is slow"

      - alert: TidewaterReplicaClockSkew
        expr: abs(tidewater_follower_clock_offset_seconds) > 0.5
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "Replica {{ $labels.follower }} of {{ $labels.ledger }} differs from its leader's clock"

      - alert: TidewaterClockSkew
        expr: abs(tidewater_clock_seconds - timestamp(tidewater_clock_seconds)) > 0.5
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The clock at {{ $labels.instance }} differs from Prometheus's by over half the ladder's skew"

      - alert: TidewaterNeighbourUnreachable
        expr: tidewater_link_connected_replicas == 0 and ignoring (neighbour) tidewater_replica_leader == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.ledger }} reaches no replica of {{ $labels.neighbour }}"

      - alert: TidewaterLinkStalled
        expr: tidewater_link_stalled == 1 and ignoring (neighbour) tidewater_replica_leader == 1
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.neighbour }} is not taking messages from {{ $labels.ledger }}"

      - alert: TidewaterCertificateExpiring
        expr: tidewater_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The certificate at {{ $labels.instance }} expires within 30 days"

# Alerts for Prometheus. They expect /metrics of every node, and /metrics/cluster of one or two.
groups:
  - name: weir
    rules:
      - alert: WeirIsUnhealthy
        expr: min(weir_cluster_healthy) == 0
        for: 3m
        labels: {severity: critical}
        annotations: {summary: The cluster is not healthy. Run `weir status`.}
      - alert: WeirIsNotScraped
        expr: absent(weir_cluster_healthy)
        for: 3m
        labels: {severity: critical}
        annotations: {summary: No node tells of the cluster's health.}
      - alert: WeirRefusesClients
        expr: sum(rate(weir_refusals_total[1m])) > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: Clients are getting 57P03.}
      - alert: WeirDiskIsFilling
        expr: weir_disk_free_bytes / weir_disk_size_bytes < 0.2
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Less than a fifth of the disk of {{ $labels.instance }} is free."}
      - alert: WeirDiskWillBeFull
        expr: predict_linear(weir_disk_free_bytes[1h], 4 * 3600) < 0
        for: 15m
        labels: {severity: critical}
        annotations: {summary: "The disk of {{ $labels.instance }} will be full within four hours."}
      - alert: WeirPassesItsMemory
        expr: weir_memory_resident_bytes > weir_memory_limit_bytes
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is larger than its --memory."}
      - alert: WeirViewLags
        expr: max by (view) (weir_cluster_view_lag_seconds) > 0.5
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "View {{ $labels.view }} is nearing the staleness bound."}
      - alert: WeirViewIsStillBuilding
        expr: min by (view) (weir_cluster_view_serving) == 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "An index that view {{ $labels.view }} needs is still being built."}
      - alert: WeirSlowsWriters
        expr: max(weir_log_slowing_writers) == 1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Most workers, or all the replicas of a shard, cannot keep up with the writes."}
      - alert: WeirLogIsNotCut
        expr: changes(weir_log_truncated_position[30m]) == 0 and weir_log_position - weir_log_truncated_position > 1e6
        labels: {severity: warning}
        annotations: {summary: "The log of {{ $labels.instance }} keeps growing."}
      - alert: WeirLogIsNotCopied
        expr: max(changes(weir_log_copy_position[5m])) == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: No worker is writing a copy of the log.}
      - alert: WeirLeaderKeepsChanging
        expr: max(changes(weir_log_term[10m])) > 2
        labels: {severity: warning}
        annotations: {summary: The log has had over two elections in ten minutes.}
      - alert: WeirSubscriptionLags
        expr: max(weir_subscription_lag_ms) > 5000
        for: 2m
        labels: {severity: critical}
        annotations: {summary: A subscription is over 5 s behind its upstream. See weir_subscriptions.}
      - alert: WeirTableHasStopped
        expr: max(weir_subscription_stopped_tables) > 0
        labels: {severity: critical}
        annotations: {summary: A table cannot be followed. See weir_subscription_tables.}

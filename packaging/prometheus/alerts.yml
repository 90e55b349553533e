# Example alerts, for the job in prometheus.yml.
groups:
  - name: shellcube
    rules:
      - alert: ShellcubeMemberDown
        expr: up{job="shellcube"} == 0
        for: 2m
        annotations:
          summary: "{{ $labels.instance }} does not answer. Start it, and read its log."
      - alert: ShellcubeCatalogDown
        expr: max(shellcube_catalog_up) == 0
        for: 1m
        annotations:
          summary: Loads and repairs wait for the catalog. Start its members.
      - alert: ShellcubeGatewayCutOff
        expr: shellcube_gateway_cut_off == 1
        for: 15s
        annotations:
          summary: "{{ $labels.instance }} can't reach the nodes, and answers no query."
      - alert: ShellcubeQueriesFailing
        expr: increase(shellcube_query_failures_total{sqlstate="08006"}[5m]) > 0
        annotations:
          summary: "Queries on {{ $labels.instance }} fail for lack of nodes. See `shellcube status`."
      - alert: ShellcubeMissingReplicas
        expr: max(shellcube_under_replicated) > 0
        for: 15m
        annotations:
          summary: Some data has under three copies. See `shellcube status`.
      - alert: ShellcubeSlowQueries
        expr: >
          histogram_quantile(0.99, sum by (le, path) (rate(shellcube_query_seconds_bucket[5m]))) > 3
        for: 10m
        annotations:
          summary: "p99 is over 3 s on the {{ $labels.path }} path. See the slow-query log."
      - alert: ShellcubeManyHedges
        expr: >
          sum(rate(shellcube_query_hedges_total[5m]))
            > 0.2 * sum(rate(shellcube_query_seconds_count[5m]))
        for: 15m
        annotations:
          summary: Many queries need a second replica. Look for a slow node or disk.
      - alert: ShellcubeLongQueue
        expr: min_over_time(shellcube_node_query_queue_parcels[10m]) > 500
        annotations:
          summary: "{{ $labels.instance }} never clears its queue. Add nodes."
      - alert: ShellcubeSlowNode
        expr: max by (node, part) (shellcube_slow_part) == 1
        for: 5m
        annotations:
          summary: "{{ $labels.node }} has a slow {{ $labels.part }}, and gets no builds or copies."
      - alert: ShellcubeSlowDisk
        expr: >
          rate(shellcube_disk_write_seconds_total[15m]) / rate(shellcube_disk_writes_total[15m]) > 5
        for: 15m
        annotations:
          summary: "{{ $labels.disk }} on {{ $labels.instance }} takes over 5 s to write a file."
      - alert: ShellcubeDiskFailed
        expr: shellcube_disk_up == 0
        annotations:
          summary: "{{ $labels.disk }} on {{ $labels.instance }} is out of use. Replace it."
      - alert: ShellcubeDiskFilling
        expr: shellcube_disk_bytes / (shellcube_disk_bytes + shellcube_disk_free_bytes) > 0.8
        for: 30m
        annotations:
          summary: "{{ $labels.disk }} on {{ $labels.instance }} is over 80% full. Add nodes."
      - alert: ShellcubeDamagedFiles
        expr: increase(shellcube_damaged_files_total[1h]) > 0
        annotations:
          summary: "{{ $labels.instance }} found damaged files. They are repaired; check its disks."
      - alert: ShellcubeLateBatch
        expr: time() - max by (table) (shellcube_last_batch_timestamp_seconds) > 30 * 3600
        annotations:
          summary: "{{ $labels.table }} has had no batch for 30 hours."
      - alert: ShellcubeLoadFailed
        expr: max by (table) (shellcube_last_load_failed) == 1
        for: 15m
        annotations:
          summary: "The last load of {{ $labels.table }} failed. Run it again."
      - alert: ShellcubeSlowLoad
        expr: max by (table) (shellcube_last_load_seconds) > 3600
        annotations:
          summary: "The last load of {{ $labels.table }} took over an hour."
      - alert: ShellcubeOldBackup
        expr: time() - max(shellcube_last_backup_timestamp_seconds) > 30 * 3600
        for: 1h
        annotations:
          summary: No backup has succeeded for 30 hours.
      - alert: ShellcubeUntoldBackup
        expr: max(shellcube_backups_untold) > 0
        for: 5m
        annotations:
          summary: A withdrawal has not reached a backup, or its standby. See shellcube status.
      - alert: ShellcubeSlowPurge
        expr: max(shellcube_purge_pending) == 1
        for: 6h
        annotations:
          summary: Withdrawn facts are still on a disk. Look for a dead node or an old transaction.
      - alert: ShellcubeGatewayOutOfStep
        expr: shellcube_gateway_out_of_step > 0
        for: 5m
        annotations:
          summary: "{{ $labels.instance }} fails to show a table, user or setting. See `shellcube status`."
      - alert: ShellcubeLogDiskFilling
        expr: shellcube_log_free_bytes < 0.25 * shellcube_log_bytes + 1e8
        annotations:
          summary: "{{ $labels.instance }} has little room for its audit log. Analysts need it to query."
      - alert: ShellcubeCertificateExpiring
        expr: min(shellcube_certificate_days_left) < 30
        annotations:
          summary: "A certificate has {{ $value }} days left. Run `shellcube renew`, and copy them."

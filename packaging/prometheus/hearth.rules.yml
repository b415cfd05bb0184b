# Alerts for a Hearth network. Scrape every node and `hearth watch --listen` in jobs whose names start with "hearth".
groups:
  - name: hearth-nodes
    rules:
      - alert: HearthNodeDown
        expr: up{job=~"hearth.*"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Start it."
      - alert: HearthNodeUnhealthy
        expr: '{__name__=~"hearth_.+_is_healthy"} == 0 unless on (instance) hearth_log_waits_for_operator == 1'
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is unhealthy. Its /health gives the reason."
      - alert: HearthLogWaitsForOperator
        expr: max by (job) (hearth_log_waits_for_operator) == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The log does not recover by itself. `hearth replica status` gives the next step."
      - alert: HearthLogHasNoLeader
        # A node that is down has no metrics, so its earlier ones tell its role.
        expr: >-
          (max by (job) (hearth_log_is_leader) or max by (job) (up == 0 and last_over_time(hearth_log_is_leader[15d]))) == 0
          unless max by (job) (hearth_log_waits_for_operator) == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The log accepts no entry. Start a majority of its replicas."
      - alert: HearthAllMirrorsDown
        expr: max by (job) (up == 0 and last_over_time(hearth_mirror_is_healthy[15d])) unless max by (job) (hearth_mirror_is_healthy)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No mirror answers, so nothing can be built or installed. Start one."
      - alert: HearthAllSchedulersDown
        expr: max by (job) (up == 0 and last_over_time(hearth_scheduler_is_healthy[15d])) unless max by (job) (hearth_scheduler_is_healthy)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No scheduler answers, so nothing can be built. Start one."
      - alert: HearthDiskAlmostFull
        expr: '{__name__=~"hearth_.+_disk_free_bytes"} / {__name__=~"hearth_.+_disk_size_bytes"} < 0.1'
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk free."
      - alert: HearthCertificateExpires
        expr: '{__name__=~"hearth_.+_certificate_expiry_timestamp_seconds"} - time() < 14 * 86400'
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} has under 14 days left. Renew its files."
      - alert: HearthOutputsLost
        expr: max by (job) (hearth_mirror_lost_outputs) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "No mirror has {{ $value }} accepted outputs. `hearth status` lists those that rebuilds do not restore."

  - name: hearth-releases
    rules:
      - alert: HearthReleaseExpires
        expr: hearth_watch_release_expiry_timestamp_seconds - time() < 7 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The release of {{ $labels.channel }} has under 7 days left. Publish again."
      - alert: HearthReleaseIsSlow
        expr: hearth_watch_release_pending_seconds > 6 * 3600
        labels: {severity: warning}
        annotations:
          summary: "The release of {{ $labels.channel }} is unfinished after 6 hours. `hearth status` shows what it waits for."
      - alert: HearthNewDisputes
        expr: hearth_watch_release_disputes > hearth_watch_release_disputes offset 1h
        labels: {severity: info}
        annotations:
          summary: "{{ $labels.channel }} has more disputes than an hour ago. `hearth disputes` lists them."
      - alert: HearthNotificationsUndelivered
        expr: hearth_watch_undelivered_notifications > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The command or webhook of {{ $labels.instance }} fails. Its log gives the reason."

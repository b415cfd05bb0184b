# `promtool test rules` runs this. Each case lists all alerts that fire.
rule_files: [hearth.rules.yml]
tests:
  - name: a restart is no outage, and other jobs are ignored
    interval: 1m
    input_series:
      - {series: 'up{job="hearth", instance="log-1"}', values: 1 0 1 0x10}
      - {series: 'up{job="other", instance="other"}', values: 0x10}
    promql_expr_test:
      - expr: count by (alertname, instance, channel) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: []
      - expr: count by (alertname, instance, channel) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="HearthNodeDown", instance="log-1"}', value: 1}
  - name: a log that waits for an operator is one alert
    interval: 1m
    input_series:
      - {series: 'hearth_log_waits_for_operator{job="hearth", instance="log-1"}', values: 1x20 0x10}
      - {series: 'hearth_log_is_leader{job="hearth", instance="log-1"}', values: 0x20 1x10}
      - {series: 'hearth_log_is_healthy{job="hearth", instance="log-1"}', values: 0x20 1x10}
      - {series: 'hearth_log_waits_for_operator{job="hearth", instance="log-2"}', values: 1x20 0x10}
      - {series: 'hearth_log_is_leader{job="hearth", instance="log-2"}', values: 0x30}
      - {series: 'hearth_log_is_healthy{job="hearth", instance="log-2"}', values: 0x20 1x10}
    promql_expr_test:
      - expr: count by (alertname, instance, channel) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples: []
      - expr: count by (alertname, instance, channel) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="HearthLogWaitsForOperator"}', value: 1}
      - expr: count by (alertname, instance, channel) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples: []
  - name: a log without a majority
    interval: 1m
    input_series:
      - {series: 'hearth_log_is_leader{job="hearth", instance="log-1"}', values: 1 0 1 0x10}
      - {series: 'hearth_log_waits_for_operator{job="hearth", instance="log-1"}', values: 0x13}
    promql_expr_test:
      - expr: count by (alertname, instance, channel) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: []
      - expr: count by (alertname, instance, channel) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="HearthLogHasNoLeader"}', value: 1}
  - name: a role is critical only while all of its nodes are down
    interval: 1m
    input_series:
      - {series: 'up{job="hearth", instance="log-1"}', values: 1x4 0x20}
      - {series: 'hearth_log_is_leader{job="hearth", instance="log-1"}', values: 1x4 stale}
      - {series: 'up{job="hearth", instance="scheduler-1"}', values: 1x4 0x20}
      - {series: 'hearth_scheduler_is_healthy{job="hearth", instance="scheduler-1"}', values: 1x4 stale}
      - {series: 'up{job="hearth", instance="mirror-1"}', values: 1x4 0x20}
      - {series: 'hearth_mirror_is_healthy{job="hearth", instance="mirror-1"}', values: 1x4 stale}
      - {series: 'up{job="hearth", instance="mirror-2"}', values: 1x14 0x10}
      - {series: 'hearth_mirror_is_healthy{job="hearth", instance="mirror-2"}', values: 1x14 stale}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="HearthLogHasNoLeader"}', value: 1}
          - {labels: '{alertname="HearthAllSchedulersDown"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="HearthLogHasNoLeader"}', value: 1}
          - {labels: '{alertname="HearthAllSchedulersDown"}', value: 1}
          - {labels: '{alertname="HearthAllMirrorsDown"}', value: 1}
  - name: an unhealthy mirror with lost outputs
    interval: 1m
    input_series:
      - {series: 'hearth_mirror_is_healthy{job="hearth", instance="mirror-1"}', values: 0x40}
      - {series: 'hearth_scheduler_is_healthy{job="hearth", instance="scheduler-1"}', values: 1x40}
      - {series: 'hearth_mirror_lost_outputs{job="hearth", instance="mirror-1"}', values: 2x40}
    promql_expr_test:
      - expr: count by (alertname, instance, channel) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples: []
      - expr: count by (alertname, instance, channel) (ALERTS{alertstate="firing"})
        eval_time: 31m
        exp_samples:
          - {labels: '{alertname="HearthNodeUnhealthy", instance="mirror-1"}', value: 1}
          - {labels: '{alertname="HearthOutputsLost"}', value: 1}
  - name: disks and certificates of different roles
    interval: 1m
    input_series:
      - {series: 'hearth_log_disk_free_bytes{job="hearth", instance="log-1"}', values: 9x20}
      - {series: 'hearth_log_disk_size_bytes{job="hearth", instance="log-1"}', values: 100x20}
      - {series: 'hearth_mirror_disk_free_bytes{job="hearth", instance="mirror-1"}', values: 11x20}
      - {series: 'hearth_mirror_disk_size_bytes{job="hearth", instance="mirror-1"}', values: 100x20}
      - {series: 'hearth_log_certificate_expiry_timestamp_seconds{job="hearth", instance="log-1"}', values: 9000000x20}
      - {series: 'hearth_mirror_certificate_expiry_timestamp_seconds{job="hearth", instance="mirror-1"}', values: 1210200x20}
    promql_expr_test:
      - expr: count by (alertname, instance, channel) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples: []
      - expr: count by (alertname, instance, channel) (ALERTS{alertstate="firing"})
        eval_time: 11m
        exp_samples:
          - {labels: '{alertname="HearthDiskAlmostFull", instance="log-1"}', value: 1}
          - {labels: '{alertname="HearthCertificateExpires", instance="mirror-1"}', value: 1}
  - name: a slow release that expires, and a failing webhook
    interval: 1m
    input_series:
      - {series: 'hearth_watch_release_expiry_timestamp_seconds{job="hearth", instance="watch", channel="stable"}', values: 605400x20}
      - {series: 'hearth_watch_release_pending_seconds{job="hearth", instance="watch", channel="stable"}', values: 21000+60x20}
      - {series: 'hearth_watch_undelivered_notifications{job="hearth", instance="watch"}', values: 1x20}
    promql_expr_test:
      - expr: count by (alertname, instance, channel) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples: []
      - expr: count by (alertname, instance, channel) (ALERTS{alertstate="firing"})
        eval_time: 11m
        exp_samples:
          - {labels: '{alertname="HearthReleaseExpires", instance="watch", channel="stable"}', value: 1}
          - {labels: '{alertname="HearthReleaseIsSlow", instance="watch", channel="stable"}', value: 1}
          - {labels: '{alertname="HearthNotificationsUndelivered", instance="watch"}', value: 1}
  - name: only new disputes alert
    interval: 1m
    input_series:
      - {series: 'hearth_watch_release_disputes{job="hearth", instance="watch", channel="stable"}', values: 3x69 4x80}
    promql_expr_test:
      - expr: count by (alertname, instance, channel) (ALERTS{alertstate="firing"})
        eval_time: 65m
        exp_samples: []
      - expr: count by (alertname, instance, channel) (ALERTS{alertstate="firing"})
        eval_time: 75m
        exp_samples:
          - {labels: '{alertname="HearthNewDisputes", instance="watch", channel="stable"}', value: 1}
      - expr: count by (alertname, instance, channel) (ALERTS{alertstate="firing"})
        eval_time: 135m
        exp_samples: []

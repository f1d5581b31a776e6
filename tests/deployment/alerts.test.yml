# Unit tests of the alerting rules, for `promtool test rules`.
rule_files: [../../deploy/alerts.yml]
evaluation_interval: 1m
tests:
  - name: a healthy node
    interval: 1m
    input_series:
      - &members { series: 'lantern_members{job="db", instance="a"}', values: 3+0x20 }
      - { series: 'up{job="db", instance="a"}', values: 1+0x20 }
      - { series: 'up{job="unrelated", instance="b"}', values: 0+0x20 }
      - { series: 'lantern_http_requests_total{job="db", route="commit", status="200"}', values: 0+600x20 }
      - { series: 'lantern_http_requests_total{job="db", route="commit", status="500"}', values: 0+0x20 }
      # One takeover.
      - { series: 'lantern_http_requests_total{job="db", route="commit", status="503"}', values: 0+0x16 300+0x4 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: []
  - name: the first burst of errors
    interval: 1m
    input_series:
      - *members
      - { series: 'lantern_http_requests_total{route="query", status="500"}', values: 0+0x18 7 7 }
    promql_expr_test:
      - &internal_errors
        expr: &query count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{alertname="LanternInternalErrors"}', value: 1 }]
  - name: errors before the first scrape
    interval: 1m
    input_series:
      - *members
      - { series: 'lantern_http_requests_total{route="query", status="500"}', values: _x19 7 7 }
    promql_expr_test: [*internal_errors]
  - name: the scrape token expires
    interval: 1m
    input_series:
      - { series: 'lantern_members{job="db", instance="a"}', values: 3+0x10 stale }
      - { series: 'up{job="db", instance="a"}', values: 1+0x10 0+0x10 }
    promql_expr_test:
      - expr: *query
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="LanternScrapeFailing"}', value: 1 }
          - { labels: '{alertname="LanternMetricsAbsent"}', value: 1 }
  - name: every other fault
    interval: 1m
    input_series:
      - *members
      - { series: 'lantern_http_requests_total{route="commit", status="504"}', values: 0+600x20 }
      - { series: lantern_unavailable_tenants, values: 1+0x20 }
      - { series: lantern_bucket_stall_seconds, values: 0+60x20 }
      - { series: 'lantern_http_request_duration_seconds_bucket{route="commit", le="1.0"}', values: 0+60x20 }
      - { series: 'lantern_http_request_duration_seconds_bucket{route="commit", le="+Inf"}', values: 0+60x20 }
      - { series: lantern_overloaded_total, values: 0+60x20 }
      - { series: lantern_commits_total, values: 0+600x20 }
      - { series: lantern_queries_total, values: 0+600x20 }
      - { series: lantern_bucket_throttled_total, values: 0+60x20 }
      - { series: lantern_bucket_requests_total, values: 0+600x20 }
      - { series: lantern_tail_bytes, values: 1e11+0x20 }
      - { series: lantern_takeovers_total, values: 0+1x20 }
      - { series: lantern_cache_disk_errors_total, values: 0+60x20 }
    promql_expr_test:
      - expr: *query
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="LanternRequestsFailing"}', value: 1 }
          - { labels: '{alertname="LanternTenantsUnavailable"}', value: 1 }
          - { labels: '{alertname="LanternBucketUnreachable"}', value: 1 }
          - { labels: '{alertname="LanternCommitsSlow"}', value: 1 }
          - { labels: '{alertname="LanternOverloaded"}', value: 1 }
          - { labels: '{alertname="LanternBucketThrottled"}', value: 1 }
          - { labels: '{alertname="LanternTailGrowing"}', value: 1 }
          - { labels: '{alertname="LanternTakeoversRepeating"}', value: 1 }
          - { labels: '{alertname="LanternCacheDiskFailing"}', value: 1 }
  - name: one of two databases has a backup, which has stopped
    interval: 1m
    input_series:
      - { series: 'lantern_last_backup_time_seconds{job="db"}', values: 1+0x2200 }
      - { series: 'lantern_last_backup_time_seconds{job="other"}', values: 0+0x2200 }
    promql_expr_test:
      - expr: count by (job) (ALERTS{alertname="LanternBackupStale"})
        eval_time: 2200m
        exp_samples: [{ labels: '{job="db"}', value: 1 }]

# Prometheus alerting rules. Each alert has a row in the runbook of docs/operations.md.
groups:
  - name: lantern
    rules:
      - alert: LanternInternalErrors
        # The second term finds errors that precede a node's first scrape.
        expr: >
          increase(lantern_http_requests_total{status="500"}[5m]) > 0
            or (lantern_http_requests_total{status="500"} > 0
              unless last_over_time(lantern_http_requests_total{status="500"}[1h] offset 5m))
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} answered with corruption or internal" }
      - alert: LanternRequestsFailing
        expr: >
          sum by (job) (rate(lantern_http_requests_total{route=~"commit|query", status=~"503|504"}[2m]))
            > 0.05 * sum by (job) (rate(lantern_http_requests_total{route=~"commit|query"}[2m]))
        for: 3m
        labels: { severity: page }
        annotations: { summary: "More than 5% of commits and queries are unavailable or time out" }
      - alert: LanternScrapeFailing
        expr: up == 0 and on (job) last_over_time(lantern_members[7d])
        for: 3m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} is down or refuses the scrape token" }
      - alert: LanternMetricsAbsent
        expr: absent(lantern_members)
        for: 3m
        labels: { severity: page }
        annotations: { summary: "No node can be scraped, so no other alert can fire" }
      - alert: LanternTenantsUnavailable
        expr: lantern_unavailable_tenants > 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} cannot serve {{ $value }} tenants" }
      - alert: LanternBucketUnreachable
        expr: lantern_bucket_stall_seconds > 5
        for: 30s
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} gets no reply from the bucket" }
      - alert: LanternCommitsSlow
        expr: >
          histogram_quantile(0.99, sum by (le) (
            rate(lantern_http_request_duration_seconds_bucket{route="commit"}[5m]))) > 0.5
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "The 99th percentile of commit latency is above 500 ms" }
      - alert: LanternOverloaded
        expr: >
          rate(lantern_overloaded_total[5m])
            > 0.01 * (rate(lantern_commits_total[5m]) + rate(lantern_queries_total[5m]))
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} refuses more than 1% of its requests" }
      - alert: LanternBucketThrottled
        expr: >
          sum(rate(lantern_bucket_throttled_total[5m]))
            > 0.05 * sum(rate(lantern_bucket_requests_total[5m]))
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "The bucket throttles more than 5% of the requests" }
      - alert: LanternTailGrowing
        expr: lantern_tail_bytes > 400 * 2 ^ 20 or lantern_tail_segments > 2400
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "Checkpoints on {{ $labels.instance }} do not keep up" }
      - alert: LanternTakeoversRepeating
        expr: changes(lantern_takeovers_total[30m]) > 5
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} keeps taking tenants over" }
      - alert: LanternCacheDiskFailing
        expr: increase(lantern_cache_disk_errors_total[15m]) > 100
        labels: { severity: ticket }
        annotations: { summary: "The cache disk of {{ $labels.instance }} is full or failing" }
      - alert: LanternBackupStale
        expr: time() - max by (job) (lantern_last_backup_time_seconds > 0) > 36 * 3600
        labels: { severity: ticket }
        annotations: { summary: "The last complete backup is over 36 hours old" }

# Alert rules for one Sheaf cluster, scraped under the job name "sheaf". docs/operate/monitoring.md says what to do
# about each.
groups:
  - name: sheaf
    rules:
      # Clients report whole lookups. The routers' own count still stands if those reports are lost.
      - alert: SheafLookupsFailing
        expr: >
          sum(rate(sheaf_reported_lookups_total{outcome!~"ok|invalid|limited|cancelled"}[2m]))
          / sum(rate(sheaf_reported_lookups_total[2m])) > 0.01
          or
          sum(rate(sheaf_router_requests_total{outcome!~"ok|invalid|limited|cancelled"}[2m]))
          / sum(rate(sheaf_router_requests_total[2m])) > 0.01
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of lookups are refused, late or partial"

      # A caller that needs routers can then report nothing.
      - alert: SheafNoRouter
        expr: >
          max(sheaf_controller_routers and on (instance) sheaf_controller_leader == 1) == 0
          and max(max_over_time(sheaf_controller_routers[1d])) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: Every router is down

      - alert: SheafCallerRefused
        expr: >
          sum(rate(sheaf_reported_lookups_total{outcome="limited"}[5m])) > 0
          or sum(rate(sheaf_refused_connections_total[5m])) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: A caller is over its limit, or cannot connect

      # The limit is 12 ms, unless a rule file of your own records sheaf:p99_limit:seconds, for one model or for all.
      - record: sheaf:reported_p99:seconds
        expr: histogram_quantile(0.99, sum by (model, le) (rate(sheaf_reported_lookup_seconds_bucket[2m])))
      - alert: SheafRankersSlow
        expr: >
          sheaf:reported_p99:seconds > on (model) max by (model) (sheaf:p99_limit:seconds)
          or
          (sheaf:reported_p99:seconds unless on (model) sheaf:p99_limit:seconds)
          > scalar(max(sheaf:p99_limit:seconds{model=""}) or vector(0.012))
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The rankers' p99 in {{ $labels.model }} is {{ $value | humanizeDuration }}: run sheaf slow"

      # Clients of 0.2.0 report no latency. Routers count all models together, so they get the highest limit.
      - alert: SheafLookupsSlow
        expr: >
          histogram_quantile(0.99, sum by (le) (rate(sheaf_router_request_seconds_bucket[2m])))
          > scalar(max(sheaf:p99_limit:seconds) or vector(0.012))
        for: 5m
        labels: {severity: page}
        annotations:
          summary: The routers' p99 latency is above its limit

      - alert: SheafShardUnavailable
        expr: max(sheaf_controller_unavailable_shards and on (instance) sheaf_controller_leader == 1) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Shards with no live replica: {{ $value }}"

      - alert: SheafTooFewCopies
        expr: max by (model) (sheaf_controller_model_missing_copies) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The current version of {{ $labels.model }} has too few copies: start a node with room"

      - alert: SheafUnderReplicated
        expr: max(sheaf_controller_under_replicated_shards and on (instance) sheaf_controller_leader == 1) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Shards with a replica down or behind: {{ $value }}"

      - alert: SheafNoLeader
        expr: absent(sheaf_controller_leader == 1)
        for: 2m
        labels: {severity: page}
        annotations:
          summary: No controller leads, so nothing can be published

      - alert: SheafAwaitingNodes
        expr: max(sheaf_controller_awaited_nodes and on (instance) sheaf_controller_leader == 1) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Nothing can be published until witnesses return: {{ $value }} awaited"

      - alert: SheafRouterStale
        expr: sheaf_router_version < scalar(max(sheaf_controller_model_version))
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: 'Router {{ $labels.instance }} still serves version {{ $value | printf "%.0f" }}'

      - alert: SheafNoRecentPublish
        expr: time() - (max by (model) (sheaf_controller_model_published_timestamp_seconds) > 0) > 3 * 3600
        labels: {severity: ticket}
        annotations:
          summary: "Model {{ $labels.model }} has had no new version for three hours"

      - alert: SheafNodeMemoryHigh
        expr: sheaf_shard_memory_bytes / (sheaf_shard_memory_limit_bytes > 0) > 0.9
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Node {{ $labels.instance }} uses {{ $value | humanizePercentage }} of its memory limit"

      - alert: SheafCorruptionFound
        # A counter whose first sample is 1 shows no increase.
        expr: >-
          increase(sheaf_shard_corruptions_total[1h]) > 0
          or time() - (sheaf_shard_last_corruption_timestamp_seconds > 0) < 3600
        labels: {severity: ticket}
        annotations:
          summary: "Node {{ $labels.instance }} found damaged data on its disk"

      - alert: SheafCertificateExpiring
        expr: >-
          sheaf_certificate_expiry_timestamp_seconds - time() < 14 * 86400
          or sheaf_etcd_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within two weeks"

      - alert: SheafAuthorityExpiring
        expr: 0 < sheaf_authority_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "An authority that {{ $labels.instance }} trusts expires within two weeks"

      # A mirror that has refused to go on exits, so one that was there in the last hour and is gone counts too.
      - alert: SheafMirrorLagging
        expr: >
          min by (model) (sheaf_mirror_lag_seconds) > 60
          or count by (model) (last_over_time(sheaf_mirror_lag_seconds[1h]))
          unless count by (model) (sheaf_mirror_lag_seconds)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The copy of {{ $labels.model }} is over a minute behind its source, or has no mirror

      - alert: SheafProcessDown
        expr: up{job="sheaf"} == 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer"

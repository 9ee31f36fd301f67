# promtool test rules deploy/prometheus/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 30s

tests:
  - name: failures page, but a caller's own mistakes do not
    interval: 30s
    input_series:
      - {series: 'sheaf_router_requests_total{outcome="ok"}', values: 0+900x40}
      - {series: 'sheaf_router_requests_total{outcome="invalid"}', values: 0+100x20 2000x20}
      - {series: 'sheaf_router_requests_total{outcome="overloaded"}', values: 0x20 100+100x19}
    alert_rule_test:
      - {eval_time: 9m, alertname: SheafLookupsFailing, exp_alerts: []}
      - eval_time: 18m
        alertname: SheafLookupsFailing
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "10% of lookups are refused, late or partial"}

  - name: a dropped table pages though no router is asked, and a limit only makes a ticket
    interval: 30s
    input_series:
      - {series: 'sheaf_reported_lookups_total{outcome="ok"}', values: 0+500x40 20000x19}
      - {series: 'sheaf_reported_lookups_total{outcome="limited"}', values: 0+500x40 20000x19}
      - {series: 'sheaf_reported_lookups_total{outcome="unknown_table"}', values: 0x40 1000+1000x19}
    alert_rule_test:
      - {eval_time: 19m, alertname: SheafLookupsFailing, exp_alerts: []}
      - eval_time: 19m
        alertname: SheafCallerRefused
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "A caller is over its limit, or cannot connect"}
      - eval_time: 28m
        alertname: SheafLookupsFailing
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "100% of lookups are refused, late or partial"}

  - name: losing every router pages, but never having had one does not
    interval: 1m
    input_series:
      - {series: 'sheaf_controller_leader{instance="a"}', values: 1x90}
      - {series: 'sheaf_controller_routers{instance="a"}', values: 0x10 2x9 0x70}
    alert_rule_test:
      - {eval_time: 9m, alertname: SheafNoRouter, exp_alerts: []}
      - {eval_time: 19m, alertname: SheafNoRouter, exp_alerts: []}
      - eval_time: 80m
        alertname: SheafNoRouter
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: Every router is down}

  - name: a slow tail pages
    interval: 30s
    input_series:
      - {series: 'sheaf_router_request_seconds_bucket{le="0.008"}', values: 0+1000x20 20900+900x20}
      - {series: 'sheaf_router_request_seconds_bucket{le="0.032"}', values: 0+1000x41}
      - {series: 'sheaf_router_request_seconds_bucket{le="+Inf"}', values: 0+1000x41}
    alert_rule_test:
      - {eval_time: 9m, alertname: SheafLookupsSlow, exp_alerts: []}
      - eval_time: 19m
        alertname: SheafLookupsSlow
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "The routers' p99 latency is above its limit"}

  - name: slow rankers page at the default limit, unless their model has a higher one
    interval: 30s
    input_series:
      - {series: 'sheaf_reported_lookup_seconds_bucket{model="ctr",le="0.01"}', values: 0+900x40}
      - {series: 'sheaf_reported_lookup_seconds_bucket{model="ctr",le="0.02"}', values: 0+1000x40}
      - {series: 'sheaf_reported_lookup_seconds_bucket{model="ctr",le="+Inf"}', values: 0+1000x40}
      - {series: 'sheaf_reported_lookup_seconds_bucket{model="ads",le="0.01"}', values: 0+900x40}
      - {series: 'sheaf_reported_lookup_seconds_bucket{model="ads",le="0.02"}', values: 0+1000x40}
      - {series: 'sheaf_reported_lookup_seconds_bucket{model="ads",le="+Inf"}', values: 0+1000x40}
      - {series: 'sheaf:p99_limit:seconds{model="ads"}', values: 0.03x40}
    alert_rule_test:
      - eval_time: 10m
        alertname: SheafRankersSlow
        exp_alerts:
          - exp_labels: {severity: page, model: ctr}
            exp_annotations: {summary: "The rankers' p99 in ctr is 19ms: run sheaf slow"}

  - name: a model's own limit comes before the one for all
    interval: 30s
    input_series:
      - {series: 'sheaf_reported_lookup_seconds_bucket{model="ctr",le="0.01"}', values: 0+900x40}
      - {series: 'sheaf_reported_lookup_seconds_bucket{model="ctr",le="0.02"}', values: 0+1000x40}
      - {series: 'sheaf_reported_lookup_seconds_bucket{model="ctr",le="+Inf"}', values: 0+1000x40}
      - {series: 'sheaf_reported_lookup_seconds_bucket{model="ads",le="0.01"}', values: 0+900x40}
      - {series: 'sheaf_reported_lookup_seconds_bucket{model="ads",le="0.02"}', values: 0+1000x40}
      - {series: 'sheaf_reported_lookup_seconds_bucket{model="ads",le="+Inf"}', values: 0+1000x40}
      - {series: 'sheaf:p99_limit:seconds', values: 0.03x40}
      - {series: 'sheaf:p99_limit:seconds{model="ads"}', values: 0.015x40}
    alert_rule_test:
      - eval_time: 10m
        alertname: SheafRankersSlow
        exp_alerts:
          - exp_labels: {severity: page, model: ads}
            exp_annotations: {summary: "The rankers' p99 in ads is 19ms: run sheaf slow"}

  - name: a version that stays short of copies
    interval: 1m
    input_series:
      - {series: 'sheaf_controller_model_missing_copies{instance="a",model="ctr"}', values: 1x10}
      - {series: 'sheaf_controller_model_missing_copies{instance="a",model="ads"}', values: 1x2 0x7}
    alert_rule_test:
      - eval_time: 6m
        alertname: SheafTooFewCopies
        exp_alerts:
          - exp_labels: {severity: ticket, model: ctr}
            exp_annotations: {summary: "The current version of ctr has too few copies: start a node with room"}

  - name: replication is judged by the leader alone
    interval: 1m
    input_series:
      - {series: 'sheaf_controller_leader{instance="a"}', values: 1x30}
      - {series: 'sheaf_controller_leader{instance="b"}', values: 0x30}
      - {series: 'sheaf_controller_under_replicated_shards{instance="a"}', values: 2x30}
      - {series: 'sheaf_controller_under_replicated_shards{instance="b"}', values: 60x30}
      - {series: 'sheaf_controller_unavailable_shards{instance="a"}', values: 0x10 1x19}
      - {series: 'sheaf_controller_unavailable_shards{instance="b"}', values: 60x30}
      - {series: 'sheaf_controller_awaited_nodes{instance="a"}', values: 0x10 2x19}
    alert_rule_test:
      - {eval_time: 10m, alertname: SheafAwaitingNodes, exp_alerts: []}
      - eval_time: 20m
        alertname: SheafAwaitingNodes
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "Nothing can be published until witnesses return: 2 awaited"}
      - {eval_time: 10m, alertname: SheafUnderReplicated, exp_alerts: []}
      - {eval_time: 10m, alertname: SheafShardUnavailable, exp_alerts: []}
      - {eval_time: 10m, alertname: SheafNoLeader, exp_alerts: []}
      - eval_time: 20m
        alertname: SheafUnderReplicated
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "Shards with a replica down or behind: 2"}
      - eval_time: 20m
        alertname: SheafShardUnavailable
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "Shards with no live replica: 1"}

  - name: a missing leader and a dead process are noticed
    interval: 1m
    input_series:
      - {series: 'sheaf_controller_leader{instance="b"}', values: 0x15}
      - {series: 'up{job="sheaf",instance="a"}', values: 0x15}
      - {series: 'up{job="sheaf",instance="b"}', values: 1x15}
    alert_rule_test:
      - eval_time: 5m
        alertname: SheafNoLeader
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "No controller leads, so nothing can be published"}
      - eval_time: 12m
        alertname: SheafProcessDown
        exp_alerts:
          - exp_labels: {severity: ticket, job: sheaf, instance: a}
            exp_annotations: {summary: a does not answer}

  - name: a router that misses a cut-over, and a publisher that stops
    interval: 1m
    input_series:
      - {series: 'sheaf_controller_version{instance="c"}', values: 3x200}
      - {series: 'sheaf_controller_model_version{instance="c",model="default"}', values: 3x200}
      - {series: 'sheaf_controller_model_version{instance="c",model="ctr"}', values: 1800000000008x200}
      - {series: 'sheaf_controller_last_publish_timestamp_seconds{instance="c"}', values: 60+60x200}
      - {series: 'sheaf_controller_model_published_timestamp_seconds{instance="c",model="ctr"}', values: 60+60x200}
      - {series: 'sheaf_controller_model_published_timestamp_seconds{instance="c",model="default"}', values: 60x200}
      - {series: 'sheaf_router_version{instance="r0"}', values: 1800000000007 1800000000008x199}
      - {series: 'sheaf_router_version{instance="r1"}', values: 1800000000007x200}
    alert_rule_test:
      - eval_time: 10m
        alertname: SheafRouterStale
        exp_alerts:
          - exp_labels: {severity: ticket, instance: r1}
            exp_annotations: {summary: Router r1 still serves version 1800000000007}
      - {eval_time: 170m, alertname: SheafNoRecentPublish, exp_alerts: []}
      - eval_time: 190m
        alertname: SheafNoRecentPublish
        exp_alerts:
          - exp_labels: {severity: ticket, model: default}
            exp_annotations: {summary: Model default has had no new version for three hours}

  - name: a full node and a rotting disk are noticed, and a node with no limit is not full
    interval: 1m
    input_series:
      - {series: 'sheaf_shard_memory_bytes{instance="full"}', values: 95x20}
      - {series: 'sheaf_shard_memory_limit_bytes{instance="full"}', values: 100x20}
      - {series: 'sheaf_shard_memory_bytes{instance="unlimited"}', values: 95x20}
      - {series: 'sheaf_shard_memory_limit_bytes{instance="unlimited"}', values: 0x20}
      - {series: 'sheaf_shard_corruptions_total{instance="full"}', values: 0x20}
      - {series: 'sheaf_shard_corruptions_total{instance="unlimited"}', values: 0x10 1x9}
    alert_rule_test:
      - eval_time: 18m
        alertname: SheafNodeMemoryHigh
        exp_alerts:
          - exp_labels: {severity: ticket, instance: full}
            exp_annotations: {summary: Node full uses 95% of its memory limit}
      - eval_time: 18m
        alertname: SheafCorruptionFound
        exp_alerts:
          - exp_labels: {severity: ticket, instance: unlimited}
            exp_annotations: {summary: Node unlimited found damaged data on its disk}

  - name: damage that a node found before its first scrape is noticed for an hour
    interval: 1m
    input_series:
      - {series: 'sheaf_shard_corruptions_total{instance="new"}', values: 1x70}
      - {series: 'sheaf_shard_last_corruption_timestamp_seconds{instance="new"}', values: 1x70}
      - {series: 'sheaf_shard_last_corruption_timestamp_seconds{instance="sound"}', values: 0x70}
    alert_rule_test:
      - eval_time: 2m
        alertname: SheafCorruptionFound
        exp_alerts:
          - exp_labels: {severity: ticket, instance: new}
            exp_annotations: {summary: Node new found damaged data on its disk}
      - {eval_time: 65m, alertname: SheafCorruptionFound}

  - name: an authority is noticed only just before its end
    interval: 1m
    input_series:
      - {series: 'sheaf_authority_expiry_timestamp_seconds{instance="past"}', values: 10x5}
      - {series: 'sheaf_authority_expiry_timestamp_seconds{instance="soon"}', values: 86400x5}
      - {series: 'sheaf_authority_expiry_timestamp_seconds{instance="later"}', values: 8640000x5}
    alert_rule_test:
      - eval_time: 2m
        alertname: SheafAuthorityExpiring
        exp_alerts:
          - exp_labels: {severity: ticket, instance: soon}
            exp_annotations: {summary: An authority that soon trusts expires within two weeks}

  - name: a certificate near its end is noticed
    interval: 1m
    input_series:
      - {series: 'sheaf_certificate_expiry_timestamp_seconds{instance="soon"}', values: 86400x5}
      - {series: 'sheaf_certificate_expiry_timestamp_seconds{instance="later"}', values: 8640000x5}
      - {series: 'sheaf_etcd_certificate_expiry_timestamp_seconds{instance="leader"}', values: 86400x5}
    alert_rule_test:
      - eval_time: 2m
        alertname: SheafCertificateExpiring
        exp_alerts:
          - exp_labels: {severity: ticket, instance: soon}
            exp_annotations: {summary: The certificate of soon expires within two weeks}
          - exp_labels: {severity: ticket, instance: leader}
            exp_annotations: {summary: The certificate of leader expires within two weeks}

  - name: a copy that lags or has lost its mirrors is noticed, and one with a sound mirror is not
    interval: 1m
    input_series:
      - {series: 'sheaf_mirror_lag_seconds{model="cut", instance="a"}', values: 0+60x10}
      - {series: 'sheaf_mirror_lag_seconds{model="gone", instance="b"}', values: 1 1 stale}
      - {series: 'sheaf_mirror_lag_seconds{model="sound", instance="c"}', values: 0+60x10}
      - {series: 'sheaf_mirror_lag_seconds{model="sound", instance="d"}', values: 1x10}
    alert_rule_test:
      - eval_time: 9m
        alertname: SheafMirrorLagging
        exp_alerts:
          - exp_labels: {severity: ticket, model: cut}
            exp_annotations: {summary: "The copy of cut is over a minute behind its source, or has no mirror"}
          - exp_labels: {severity: ticket, model: gone}
            exp_annotations: {summary: "The copy of gone is over a minute behind its source, or has no mirror"}

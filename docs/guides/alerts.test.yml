# Shows that each of alerts.yml fires, and that a healthy cluster fires none: promtool test rules docs/guides/alerts.test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - name: a healthy cluster, just short of every threshold
    interval: 1m
    input_series:
      - { series: 'up{job="pennyrail", instance="n1"}', values: 1x10 }
      - { series: 'pennyrail_replicas{instance="n1"}', values: 1x10 }
      - { series: 'pennyrail_served_keys_ratio{instance="n1"}', values: 1x10 }
      - { series: 'pennyrail_refusals_total{instance="n1", reason="overloaded"}', values: 0+540x10 }
      - { series: 'pennyrail_refusals_total{instance="n1", reason="not_credited"}', values: 0+6000x10 }
      - { series: 'pennyrail_transfer_wait_seconds_bucket{instance="n1", le="0.1"}', values: 0+995x10 }
      - { series: 'pennyrail_transfer_wait_seconds_bucket{instance="n1", le="0.2"}', values: 0+1000x10 }
      - { series: 'pennyrail_transfer_wait_seconds_bucket{instance="n1", le="+Inf"}', values: 0+1000x10 }
      - { series: 'pennyrail_shard_unarchived_records{instance="n1", shard="*"}', values: 500x10 }
      - { series: 'pennyrail_archive_budget_records{instance="n1"}', values: 1000x10 }
      - { series: 'pennyrail_archive_up{instance="n1"}', values: 1x10 }
      - { series: 'pennyrail_lease_seconds{instance="n1"}', values: 900x10 }
      - { series: 'pennyrail_cut_age_seconds{instance="n1"}', values: 2x10 }
      - { series: 'pennyrail_lease_left_seconds{instance="n1"}', values: 870x10 }
      - { series: 'pennyrail_disk_free_bytes{instance="n1"}', values: 2000-100x10 }
      - { series: 'pennyrail_disk_wanted_bytes{instance="n1"}', values: 1000x10 }
      - { series: 'pennyrail_shard_missing_voters{instance="n1", shard="*"}', values: 0x8 1 1 }
      - { series: 'pennyrail_unvouched_replicas{instance="n1"}', values: 0x8 1 1 }
      - { series: 'pennyrail_shard_handoff_age_seconds{instance="n1", shard="*"}', values: 0x8 60 120 }
      - { series: 'pennyrail_handoff_gap_seconds_bucket{instance="n1", le="0.2"}', values: 0x10 }
      - { series: 'pennyrail_handoff_gap_seconds_bucket{instance="n1", le="0.3"}', values: 0x4 1x5 }
      - { series: 'pennyrail_handoff_gap_seconds_bucket{instance="n1", le="0.5"}', values: 0x4 1x5 }
      - { series: 'pennyrail_handoff_gap_seconds_bucket{instance="n1", le="+Inf"}', values: 0x4 1x5 }
      - { series: 'pennyrail_shard_receipts{instance="n1", shard="*"}', values: 3000x10 }
      - { series: 'pennyrail_shard_operations_per_second{instance="n1", shard="*"}', values: 2000x10 }
      - { series: 'pennyrail_busy_ratio{instance="n1"}', values: 0.8x10 }
      # An idle node that is switched off.
      - { series: 'up{job="pennyrail", instance="n2"}', values: 1 1 0x8 }
      - { series: 'pennyrail_replicas{instance="n2"}', values: 0 0 stale }
    promql_expr_test:
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 10m, exp_samples: [] }

  - name: a cluster with everything wrong
    interval: 1m
    input_series:
      - { series: 'pennyrail_served_keys_ratio{instance="n1"}', values: 0.99993896484375x10 } # all but the smallest shard
      - { series: 'pennyrail_refusals_total{instance="n1", reason="overloaded"}', values: 0+660x10 }
      - { series: 'pennyrail_transfer_wait_seconds_bucket{instance="n1", le="0.1"}', values: 0+980x10 }
      - { series: 'pennyrail_transfer_wait_seconds_bucket{instance="n1", le="0.2"}', values: 0+1000x10 }
      - { series: 'pennyrail_transfer_wait_seconds_bucket{instance="n1", le="+Inf"}', values: 0+1000x10 }
      - { series: 'pennyrail_shard_unarchived_records{instance="n1", shard="*"}', values: 501x10 }
      - { series: 'pennyrail_archive_budget_records{instance="n1"}', values: 1000x10 }
      - { series: 'pennyrail_archive_up{instance="n1"}', values: 0x10 }
      - { series: 'pennyrail_lease_seconds{instance="n1"}', values: 900x10 }
      - { series: 'pennyrail_cut_age_seconds{instance="n1"}', values: 0+60x10 }
      - { series: 'pennyrail_lease_left_seconds{instance="n1"}', values: 600x10 }
      - { series: 'pennyrail_disk_free_bytes{instance="n1"}', values: 999x10 }
      - { series: 'pennyrail_disk_wanted_bytes{instance="n1"}', values: 1000x10 }
      - { series: 'pennyrail_shard_missing_voters{instance="n1", shard="*"}', values: 1x10 }
      - { series: 'pennyrail_unvouched_replicas{instance="n1"}', values: 1x10 }
      - { series: 'pennyrail_shard_handoff_age_seconds{instance="n1", shard="*"}', values: 0+60x10 }
      - { series: 'pennyrail_handoff_gap_seconds_bucket{instance="n1", le="0.3"}', values: 0x10 }
      - { series: 'pennyrail_handoff_gap_seconds_bucket{instance="n1", le="0.5"}', values: 0x4 1x5 }
      - { series: 'pennyrail_handoff_gap_seconds_bucket{instance="n1", le="+Inf"}', values: 0x4 1x5 }
      - { series: 'pennyrail_shard_receipts{instance="n1", shard="*"}', values: 3001x10 }
      - { series: 'pennyrail_shard_operations_per_second{instance="n1", shard="*"}', values: 2000x10 }
      - { series: 'pennyrail_busy_ratio{instance="n1"}', values: 0.9x10 }
      - { series: 'pennyrail_archive_lost_files{instance="n1"}', values: 1x10 }
      - { series: 'pennyrail_shards_awaiting_archive{instance="n1"}', values: 1x10 }
      - { series: 'pennyrail_out_of_memory{instance="n1"}', values: 1x10 }
      - { series: 'pennyrail_unreached_shards{instance="n1"}', values: 1x10 }
      - { series: 'pennyrail_paused_shards{instance="n1"}', values: 1x10 }
      - { series: 'pennyrail_held_back_shards{instance="n1"}', values: 1x10 }
      - { series: 'up{job="pennyrail", instance="n1"}', values: 1x10 }
      - { series: 'up{job="pennyrail", instance="n2"}', values: 1 1 0x8 }
      - { series: 'pennyrail_replicas{instance="n2"}', values: 1 1 stale }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="KeysNotServed"}', value: 1 }
          - { labels: '{alertname="PaymentsRefused"}', value: 1 }
          - { labels: '{alertname="PaymentsSlow"}', value: 1 }
          - { labels: '{alertname="ArchiveBudgetHalfSpent"}', value: 1 }
          - { labels: '{alertname="ArchiveDown"}', value: 1 }
          - { labels: '{alertname="LeaseEnding"}', value: 1 }
          - { labels: '{alertname="CutOverdue"}', value: 1 }
          - { labels: '{alertname="DiskFilling"}', value: 1 }
          - { labels: '{alertname="NodeDead"}', value: 1 }
          - { labels: '{alertname="ShortOfReplicas"}', value: 1 }
          - { labels: '{alertname="DisksAwaitTrust"}', value: 1 }
          - { labels: '{alertname="HandoffStuck"}', value: 1 }
          - { labels: '{alertname="HandoffGapLong"}', value: 1 }
          - { labels: '{alertname="ReceiptsPilingUp"}', value: 1 }
          - { labels: '{alertname="NodeSaturated"}', value: 1 }
          - { labels: '{alertname="ArchiveFileLost"}', value: 1 }
          - { labels: '{alertname="ShardsAwaitArchive"}', value: 1 }
          - { labels: '{alertname="OutOfMemory"}', value: 1 }
          - { labels: '{alertname="ShardsUnreached"}', value: 1 }
          - { labels: '{alertname="PaymentsPaused"}', value: 1 }
          - { labels: '{alertname="KeysHeldBack"}', value: 1 }

  - name: one caller is refused for a quarter of an hour, and another for ten minutes
    interval: 1m
    input_series:
      - { series: 'pennyrail_refusals_total{instance="n1", reason="no_owner"}', values: 0+60x20 }
      - { series: 'pennyrail_refusals_total{instance="n2", reason="no_owner"}', values: 0x10 60+60x9 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="RefusalsPersist", alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{instance="n1"}', value: 1 }]

  - name: with one sample in a minute, lasting refusals fire and a burst does not
    interval: 61s
    input_series:
      - { series: 'pennyrail_refusals_total{instance="n1", reason="archive_behind"}', values: 0+6000x10 }
      - { series: 'pennyrail_refusals_total{instance="n1", reason="overloaded"}', values: 0x6 60000x3 }
    promql_expr_test:
      - expr: count by (reason) (ALERTS{alertname="PaymentsRefused", alertstate="firing"})
        eval_time: 10m
        exp_samples: [{ labels: '{reason="archive_behind"}', value: 1 }]

  - name: n2 dies, and n3 is drained and stopped between two scrapes
    interval: 1m
    input_series:
      - { series: 'up{job="pennyrail", instance="n1"}', values: 1x90 }
      - { series: 'up{job="pennyrail", instance="n2"}', values: 1 1 0x88 }
      - { series: 'up{job="pennyrail", instance="n3"}', values: 1 1 0x88 }
      - { series: 'pennyrail_replicas{instance="n2"}', values: 1 1 stale }
      - { series: 'pennyrail_replicas{instance="n3"}', values: 1 1 stale }
      - { series: 'pennyrail_node_address{instance="n2", address="a2"}', values: 1 1 stale }
      - { series: 'pennyrail_node_address{instance="n3", address="a3"}', values: 1 1 stale }
      - { series: 'pennyrail_expected_node{instance="n1", address="a2"}', values: 1x90 }
      - { series: 'pennyrail_expected_node{instance="n1", address="a3"}', values: 1 1 stale }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="NodeDead", alertstate="firing"})
        eval_time: 90m
        exp_samples: [{ labels: '{instance="n2"}', value: 1 }]

  - name: after a power cut no node can check the token
    interval: 1m
    input_series:
      - { series: 'up{job="pennyrail", instance="n1"}', values: 1 1 0x8 }
      - { series: 'pennyrail_replicas{instance="n1"}', values: 1 1 stale }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="KeysNotServed"}', value: 1 }
          - { labels: '{alertname="DisksAwaitTrust"}', value: 1 }

  - name: a node stops just after a burst of refusals
    interval: 15s
    input_series:
      - { series: 'pennyrail_refusals_total{instance="n1", reason="overloaded"}', values: 0 0 0 900 stale }
      - { series: 'pennyrail_refusals_total{instance="n2", reason="overloaded"}', values: 0x20 }
    promql_expr_test:
      - { expr: 'ALERTS{alertname="PaymentsRefused"}', eval_time: 4m, exp_samples: [] }

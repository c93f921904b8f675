# Example Prometheus alerts. They assume one job, named pennyrail, that scrapes /metrics on every node of one cluster.
# When one fires, `pennyrail status` names the nodes and shards, and says what to do.
groups:
  - name: pennyrail
    rules:
      - alert: KeysNotServed
        # The smallest shard is 1/16,384 of the keys. A handoff's gap is over long before the next scrape.
        expr: (sum(pennyrail_served_keys_ratio) or vector(0)) < 0.99999
        for: 30s
        labels: { severity: page }
        annotations:
          summary: Only {{ $value | humanizePercentage }} of accounts can pay. A shard has no majority or no lease, its clocks are tied, or a handoff is stuck.

      - alert: PaymentsRefused
        # With a scrape each minute, which is Prometheus's default, a minute has too few samples for a rate.
        # The last two then count, for as long as the node is still scraped.
        expr: >
          sum by (reason) (rate(pennyrail_refusals_total[1m]) or irate(pennyrail_refusals_total[5m]) and pennyrail_refusals_total) > 10
          and on (reason) pennyrail_refusals_total{reason!~"no_owner|not_credited|searching|too_fast"}
        for: 2m
        labels: { severity: page }
        annotations:
          summary: Clients are told to try again ({{ $labels.reason }}) {{ $value | humanize }} times a second.

      - alert: RefusalsPersist
        # A few callers are refused for as long as they retry, which no rate would show. A healthy cluster says the two that
        # are left out all the time: the one follows a commit, and ArchiveDown fires if the other lasts.
        expr: sum by (instance, reason) (rate(pennyrail_refusals_total{reason!~"not_credited|searching"}[3m])) > 0.1
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has told clients to try again ({{ $labels.reason }}) for a quarter of an hour."

      - alert: PaymentsPaused
        expr: sum(pennyrail_paused_shards) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} shards have paused accounts, which pay nothing until `pennyrail resume`."

      - alert: KeysHeldBack
        expr: sum(pennyrail_held_back_shards) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: Keys that a restore may have lost get no outcome until `pennyrail resume`.

      - alert: PaymentsSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(pennyrail_transfer_wait_seconds_bucket[3m]))) > 0.1
        for: 5m
        labels: { severity: page }
        annotations:
          summary: One payment in a hundred waits over {{ $value | humanizeDuration }} at its leader.

      - alert: ArchiveBudgetHalfSpent
        expr: max by (instance) (pennyrail_shard_unarchived_records) / on (instance) pennyrail_archive_budget_records > 0.5
        labels: { severity: page }
        annotations:
          summary: A shard on {{ $labels.instance }} will refuse transfers unless the archive catches up.

      - alert: ArchiveDown
        expr: pennyrail_archive_up == 0
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} cannot use the archive. Its log says why."

      - alert: ShardsAwaitArchive
        expr: sum(pennyrail_shards_awaiting_archive) > 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} shards take no payments until the archive, or a missing node, is back."

      - alert: ArchiveFileLost
        expr: pennyrail_archive_lost_files > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} refuses old keys and statements that need a missing or damaged file of the archive."

      - alert: OutOfMemory
        expr: pennyrail_out_of_memory > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: The shards on {{ $labels.instance }} refuse new accounts, holds and caps. Add machines.

      - alert: ShardsUnreached
        expr: pennyrail_unreached_shards > 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} gets no answer from some payees' shards. They are down, or the network is cut."

      - alert: LeaseEnding
        expr: pennyrail_lease_left_seconds <= 0.75 * pennyrail_lease_seconds
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} cannot renew its lease on the fence, and serves nothing once that ends."

      - alert: CutOverdue
        expr: pennyrail_cut_age_seconds > 30
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "The shipped log has no recent cut. The loss of every node would lose {{ $value | humanizeDuration }} of requests."

      - alert: DiskFilling
        # It is short of room, or will be within four hours at the last hour's pace.
        expr: >
          pennyrail_disk_free_bytes < pennyrail_disk_wanted_bytes
          or predict_linear(pennyrail_disk_free_bytes[1h], 4 * 3600) < pennyrail_disk_wanted_bytes and pennyrail_disk_free_bytes offset 1h
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "The disk of {{ $labels.instance }} is filling, and the node stops when it is full."

      - alert: NodeDead
        # A node that held nothing when it was last seen may have been switched off on purpose, and so has one that the
        # cluster no longer expects. While no node can be scraped, nothing tells which of them run.
        expr: >
          up{job="pennyrail"} == 0 and on (instance) last_over_time(pennyrail_replicas[1d]) > 0
          and on () max(up{job="pennyrail"}) == 1
          unless on (instance) (
            last_over_time(pennyrail_node_address[1d]) and on () pennyrail_expected_node unless on (address) pennyrail_expected_node
          )
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: ShortOfReplicas
        expr: pennyrail_shard_missing_voters > 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: Shard {{ $labels.shard }} has lost a copy that has not been replaced. It may need another machine.

      - alert: DisksAwaitTrust
        # While every shard waits, no node can check Prometheus's token, and every scrape fails.
        expr: pennyrail_unvouched_replicas > 0 or max(up{job="pennyrail"}) == 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: >-
            {{ if $labels.instance }}After a power cut, replicas on {{ $labels.instance }} wait for another node, or for `pennyrail trust`.
            {{ else }}No node can be scraped, as when every shard waits after a power cut. Run `pennyrail status` with the nodes' secret.{{ end }}

      - alert: HandoffStuck
        expr: pennyrail_shard_handoff_age_seconds > 120
        labels: { severity: ticket }
        annotations:
          summary: Shard {{ $labels.shard }} has been splitting or merging for {{ $value | humanizeDuration }}.

      - alert: HandoffGapLong
        expr: histogram_quantile(1, sum by (le) (increase(pennyrail_handoff_gap_seconds_bucket[10m]))) > 0.3
        labels: { severity: ticket }
        annotations:
          summary: A split or merge left its keys unserved for over 300 ms.

      - alert: ReceiptsPilingUp
        expr: pennyrail_shard_receipts > 1000 + pennyrail_shard_operations_per_second
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: Shard {{ $labels.shard }} owes {{ $value | humanize }} credits to shards that are slow or do not serve.

      - alert: NodeSaturated
        expr: avg_over_time(pennyrail_busy_ratio[5m]) > 0.85
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has no time to spare. Add machines."

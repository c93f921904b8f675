# What checks each promise

This is the map as of `7e23de0a`.


The checker judges every operation of every drill, script and seed against promises 1 to 5 and those of wallet operations, and drills against 7, 9 and 10 as well.
`outside-check` judges them a second time, with some gaps.

Below, **scripts** are in `crates/sim/scripts`, **scenarios** in `scenarios`, and other files under `crates`.

| | scripts | scenarios | other tests |
| --- | --- | --- | --- |
| 1 durability | `disks/old-copy-*`, `traps/12-*` to `14-*`, `17-*` | `broken-machines`, `hot-prefix` | `disk/tests/recovery`, `ledger/tests/rules/receipts.rs`, `node/src/consensus/tests/interleavings.rs`, `sim/tests/suite/reverted_machines.rs` |
| 2 no overdraft | `hard-cases/sleeping-leader` | `sleeping-leader` | `ledger/tests/random` |
| 3 idempotency | `traps/10-*`, `11-*` | `evening-rush` | `ledger/tests/rules/payments.rs`, `pennyrail/tests/clients/api.rs` |
| 4 linearizable reads | `traps/05-*` to `07-*`, `hard-cases/sleeping-leader` | `sleeping-leader` | `sim/tests/suite/seeds.rs` |
| 5 conservation | `hard-cases/hot-prefix` | all, with an audit every 2 s | `ledger/tests/rules/audits.rs`, `pennyrail/tests/clients/audit.rs` |
| 6 single owner | `traps/01-*` to `03-*`, `16-*`, `disks/founder-founds-once`, `disks/merged-away-*`, `disks/revived-giver-*`, `disks/trust-revives-*` | | `sim/src/world/invariants.rs` at every step, `ledger/tests/rules/handoffs.rs` |
| 7 short handoff | `hard-cases/sleeping-leader`, `lagging-merge`, `spoiled-after-the-seal` | `sleeping-leader`, `lagging-merge` | `sim/src/seeded/timely.rs` for every call |
| 8 fast failover | `failover/*`, `disks/failed-sync`, `hung-*` | `peak-failover` | `sim/src/seeded/timely.rs`, `routing/tests/calls`, `pennyrail/tests/processes/faulty_disk.rs` |
| 9 isolation of failures | `disks/reboot-counts-in-no-quorum`, `failover/last-replica-*`, `opens-*`, `overload/merge-*` | `dead-shards`, `broken-machines` | `sim/tests/suite/long_outage.rs`, `isolation.rs` and `dead_shards.rs`, `pennyrail/tests/processes/isolation.rs` and `controls.rs` |
| 10 power-cut recovery | `disks/power-cut*`, `leaving-voter-is-needed`, `voter-never-returns`, `traps/14-*` | `broken-machines` | `sim/src/seeded/timely.rs`, `pennyrail/tests/processes/disks.rs` |
| 11 self-repair | `disks/damage`, `old-copy-with-witness`, `nodes/deaf` | all must leave nothing behind | `sim/src/calm.rs` after every run, `sim/src/seeded/lasting.rs` and `aftermath.rs` |
| 12 load shedding | `overload/*`, `disks/hung-leader` | `overload`, `thin-crowd` | `sim/tests/suite/crowd.rs`, `pennyrail/tests/processes/overload.rs` and `sockets.rs` |
| 13 input validation | | | `pennyrail/tests/clients/api.rs` and `frames.rs`, `pennyrail/tests/processes`, `fuzz` |
| 14 complete history | | | `sim/src/records.rs` after every seed, `pennyrail/tests/clients/history.rs`, `pennyrail/tests/drills/analyst.rs` |
| 15 keys of any age | `hard-cases/late-keys`, `many-seeds/look-up-outlasts-its-key` | `forgetful`, `old-keys`, `late-keys` | `sim/src/records.rs`, `ledger/tests/rules/history.rs` |
| 16 archive outages | `nodes/leader-without-archive`, `disks/whole-shard-needs-no-archive` | `forgetful`, short of the budget | `pennyrail/tests/clients/history.rs`, with a small budget, in a folder and on S3 |
| 17 node authentication | | | `pennyrail/tests/processes/authentication.rs` |
| 18 authorization | | | `pennyrail/tests/processes/authentication.rs`, `tokens.rs`, `narrow_tokens.rs` and `limits.rs` |
| 19 revocation | | | `pennyrail/tests/processes/revocation.rs` and `tokens.rs`, `node/src/tokens/store.rs` |
| 20 atomic fees | | `wallet` | `sim/src/seeded/merchants.rs` in every seed, `ledger/tests/rules/terms.rs`, `pennyrail/tests/clients/terms.rs` |
| 21 refunds | `hard-cases/slow-refund` | `wallet` | `sim/src/seeded/merchants.rs` in every seed, `ledger/tests/rules/refunds.rs`, `pennyrail/tests/clients/terms.rs` |
| 22 consistent backups | | `rush-backup` | `sim/src/seeded/disaster.rs`, `pennyrail/tests/processes/backups.rs`, `pennyrail/tests/drills/main.rs` |
| 23 one live ledger | | | `sim/src/seeded/fence.rs`, `sim/tests/suite/leases.rs`, `pennyrail/tests/processes/leases.rs` and `backups.rs`, `archive/tests/stores` |
| 24 no silent rollback | `disks/power-cut-with-a-silent-archive`, `doubt-belongs-to-the-election`, `trust-does-not-overrule-the-archive` | | `pennyrail/tests/processes/rollback.rs`, `ledger/tests/rules/marks.rs`; `sim/src/world/invariants.rs` for false alarms |
| 25 holds | | `wallet` | `sim/src/seeded/riders.rs` in the seeds, above all with `--faults leaps` and `witnessed-leaps`, `sim/tests/suite/hold_clocks.rs`, `ledger/tests/rules/holds.rs`, `pennyrail/tests/clients/holds.rs` |
| 26 freezing | | `wallet` | `sim/src/seeded/freezers.rs` in the seeds, `ledger/tests/rules/freezing.rs`, `pennyrail/tests/clients/freezing.rs` |
| 27 upgrade in place | `nodes/upgrade`, `nodes/migration`, `disks/old-founder-*` | `rolling-upgrade`, played by `bench/rolling-upgrade` | `sim/src/seeded/upgrade.rs`, `pennyrail/tests/processes/upgrades.rs`, `samples.rs` and `migration.rs` |
| 28 orders | | | `sim/tests/suite/upkeep.rs` and `succession.rs`, `pennyrail/tests/processes/late_orders.rs` |
| 29 readiness | | | `sim/tests/suite/census.rs`, `pennyrail/tests/processes/isolation.rs` and `signals.rs` |
| 30 dates | | | `sim/src/dates.rs` in the seeds, `sim/tests/suite/hold_clocks/ties.rs` |
| 31 zones | | `zone-out` | `sim/tests/suite/zones.rs`, `pennyrail/tests/processes/zones.rs` |
| 32 leaving | | `reclaimed` | `sim/tests/suite/notices.rs`, `pennyrail/tests/processes/leaving.rs` |
| 33 replicas | | | `sim/tests/suite/replica_counts.rs`, `pennyrail/tests/processes/replica_counts.rs` |
| 34 change feed | | `wallet`, or any with `--consumers` | `check/src/feed` in the seeds |
| 35 salvage | | | the seeds of `--faults salvage` and `misdated-salvage`, and the tests named `salvage` |
| 36 rules | | `fare-caps` | `sim/src/seeded/commuters.rs` in the seeds, `ledger/tests/rules/payment_rules.rs`, `pennyrail/tests/clients/rules.rs` |

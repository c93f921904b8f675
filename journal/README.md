# The journal

One file for each decision that shaped the ledger: the problem, what was tried, the numbers, and why one option
won. Wrong guesses stay in, and so do figures that later builds have overtaken: [docs/](../docs) says how things are now.

The load throughout is a transit wallet's day. *Riders* pay *merchants* a fare for each *tap*; the *night* is 4,000 transfers a
second, the *rush* 150,000, and *dusk* is the minute between them. A *drill* runs real processes, and a *seed* or a *script* runs in
the simulator. [ARCHITECTURE.md](../ARCHITECTURE.md#words) has the other words, and promises go by [their numbers](../docs/promises.md).

## The design

- [main-job.md](main-job.md): the job, and the one number that we chase. Start here.
- [handoff.md](handoff.md): one protocol for split and merge, and what real systems taught.
- [receipts.md](receipts.md): crediting exactly once between shards that keep changing.
- [idempotency.md](idempotency.md): at most once, for ever, in bounded memory.
- [reads.md](reads.md): why a read rides on a log entry.
- [vouching.md](vouching.md): why an old disk cannot vote.
- [hung-disks.md](hung-disks.md): telling one hung disk from three, and a flaky test that was right.
- [store.md](store.md): how a shard keeps its records, so that no step grows with it.
- [log.md](log.md): the shared log, torn tails, and the threads around it.
- [clients.md](clients.md): finding the leader, and loading forty million accounts.
- [retries.md](retries.md): how a crowd of callers kept a slow cluster down, and what stops it.
- [integrating.md](integrating.md): batches over HTTP, derived keys, and what Schemathesis found.
- [gateways.md](gateways.md): clients that ask every leader, against one node that forwards.
- [audit.md](audit.md): adding up the money without stopping it.
- [history.md](history.md): how history leaves a shard and can still be paged.
- [old-keys.md](old-keys.md): finding any key or page in a few reads, however old the ledger.
- [archive-files.md](archive-files.md): Parquet at under 100 bytes a transfer.
- [monitoring.md](monitoring.md): seeing a whole cluster from any node, at a bounded cost.
- [security.md](security.md): tokens that need no leader, and TLS for 120,000 connections.
- [placement.md](placement.md): draining, gathering at night, how a node knows what it can carry, and the race at dusk.
- [dependencies.md](dependencies.md): what we build on, and the traps in `raft`.

## The evidence

- [checker.md](checker.md): checking every operation without a search, and what that cannot see.
- [drill.md](drill.md): real processes, faults at a moment, and what excuses a stall.
- [simulator.md](simulator.md): seeds, planted bugs, and where they are too shallow.
- [fuzzing.md](fuzzing.md): what was fuzzed, what that found, and what is left out.
- [independent-check.md](independent-check.md): a second check, written from the documents alone.
- [real-machines.md](real-machines.md): power cuts and partitions on twelve separate machines.
- [operating.md](operating.md): the operator's guide, followed on six machines while payments flowed.
- [test-changes.md](test-changes.md): each test that was changed after it failed, and whether it is as strict.
- [bugs.md](bugs.md): each bug, how it was found, and its fix.

## The figures

- [baseline.md](baseline.md): the first complete version, which later ones are measured against.
- [small-machines.md](small-machines.md): the day on machines of 2 cores: 32 carry the rush, and miss two to four of the six aims for its waits.
- [scenarios.md](scenarios.md): every scenario at full size.
- [long-run.md](long-run.md): half an hour, and what stayed flat.
- [overload.md](overload.md): what happens under more load than a cluster can take.
- [pacing.md](pacing.md): why a handoff was felt, and sealing first against copying first.
- [speed.md](speed.md): what made it faster, and what did not.
- [packets.md](packets.md): what nodes send each other, and why the slowest machine sets the p99.
- [scale.md](scale.md): more machines, a thousand nodes, and what breaks first.
- [peers.md](peers.md): against PostgreSQL, and the cost of a batched transfer.

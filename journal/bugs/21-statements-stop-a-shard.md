# Bug 21: a reader's statements stop a shard

**Found by** the review of `c61c1d0`.

## How it showed

A token with only `read` asked each of five nodes for 500 statements a second, which is its default rate. Their period left out a busy account's latest entries. Payments stopped for 4 to 9 s at a time, and the leader changed 15 to 28 times in 20 s.

## The cause

Each such statement walks 4,096 records, and a leader answered all the reads of an entry in one turn. It sent no heartbeat meanwhile. The nodes that had taken the statements in then sent them to the next leader, at no cost to the token.
A node's status and its lists of shards, nodes and tokens grow with the cluster, and were answered at once in the same way.

## The fix

All of those wait in `flow::readers`, one queue for the whole node. A turn walks about 4,000 records, and a second a million. The token that has been charged least goes next, and it is charged where the work is done, for every attempt.
A read that waits 100 ms is refused with `SearchesFull`, which callers already queue apart from their payments. A statement that goes on in the archive is charged for a full page when it begins.

Over HTTP, `/v1/shards`, `/v1/nodes`, `/v1/policy` and `/metrics` now ask on their token's behalf, and an answer counts against the rate by its size, for the work of writing its JSON.

## The tests

- `crates/sim/tests/readers.rs`. Without the fix each burst of 500 is answered within 10 ms.
- `fairness::a_long_page_counts_against_the_rate_by_its_size`.

The first case now has a longest gap of 0.1 s, and no change of leader. The reader gets about 200 such pages a second, and 503 for the rest.

## What other requests cost

One token sent each of these to each of three nodes at its default rate, in one burst a second for 6 s, while another token paid. There were 32 shards, and the nodes and the callers shared three cores. Each is one run.

| request | the busiest node's CPU, in cores | the payer's longest gap |
| --- | --- | --- |
| a read, a look-up, a wait for a credit that never comes, or a question about who leads | 0.13 to 0.18 | 0.1 s |
| routes, status or an audit, in frames | 0.13 to 0.16 | 0.1 s |
| `/v1/status`, `/v1/shards`, `/v1/nodes`, `/v1/audit`, `/metrics` or `/openapi.json` | 0.17 to 0.42 | 0.2 s |
| a page of 1,000 entries, in frames and over HTTP | 0.35 and 0.65 | 0.2 s |
| a refund of no payment | 0.44 | 0.3 s |
| a payment with seven fees to accounts that do not exist | 0.88 | 0.2 s |
| a payment with seven fees and the longest reference | 0.99 | 0.4 s |

The last is 240,000 credits a second, since a payment then counted 1 against the rate whatever its fees. Leaders changed under plain reads and under the last three. In a second run of those four there were 44 changes, and
placement had logged 40 decisions to even out the leads. We did not trace the rest. [Bug 66](66-requests-that-outrun-their-rate.md) has the other requests, and their memory. Clusters of hundreds of shards were not measured.

## What it costs

No format changes. One node gives all readers together about 250 pages of 1,000 entries a second, or 10,000 of 20. A statement whose period lies behind a million entries in memory takes a second, where it took about a quarter of that.

## What was tried to break it

A second reader flooded three nodes with long statements through 49 splits and merges. Each of 1,483 other statements showed every payment that had been confirmed before it began.
`/healthz` needs no token, and shares the nodes' own place in the queue. With 200 connections asking it of two nodes, which answered about 200 a second, a third restarted and took tokens within 0.4 s.

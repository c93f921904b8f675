# Bug 21: a reader's statements stop a shard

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

## What it costs

No format changes. One node gives all readers together about 250 pages of 1,000 entries a second, or 10,000 of 20. A statement whose period lies behind a million entries in memory takes a second, where it took about a quarter of that.

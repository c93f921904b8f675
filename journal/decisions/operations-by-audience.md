# Operations are divided by audience, and keep their flat bytes

## The problem

One enum, `Op`, held 41 operations. A payment passed `admit_checked` (130 lines in 0.1.0), `dispatch_to_owner` and `Leader::take` (153 lines), among the arms for tokens,
drains and trust. Nobody could redesign that path without reading the rest, or in parallel with work on it.

Nine requests were also special cases of others. Five had an id that began with `0xf0f0`, so the node asked a *caller* what the operation was.
Four named a value that nothing reaches. A rolling upgrade from 0.1.0 needs all of those bytes as they are.

## The decision

`Op` is `Data(DataOp)`, `Admin(AdminOp)` or `Peer(PeerOp)`, and is still 64 bytes. `crates/wire/src/codec.rs` has one row for each number on the wire.
A macro makes both directions from the rows, by way of a private flat enum with the old names, so the samples' `schema.txt` pins the rows with no new test.

Admission, dispatch and the leader each hand a request to the file of its audience: see `crates/node/src/node/requests` and `crates/node/src/leader/requests`.
`Routes`, `WhoLeads` and `Cluster` count as data, since every payer needs them.

| operation | its bytes |
| --- | --- |
| `ProbeOpen`, `ProbeIssue`, `ProbeAssign`, `StatusAndFacts`, `KeepForLeader` | `Open`, `Issue`, `Assign`, `Status` and `Keep`, with a tagged id |
| `ProbeFrozen` | `SetFrozen` at version `u64::MAX` |
| `ProbeEdit`, `NodeVersion` | `EditPolicyIf`, and `AssignIf` of a drain, at version `u64::MAX` |
| `MayTrust` | `Trust` of a prefix in which no shard begins |

The unit tests of `codec.rs` pin these bytes.

## What it costs a payment

`cargo run --release --example time_codec`, in nanoseconds for each payment in a frame of 1,000. Each figure is the best of five runs, on a machine that was busy
with other work: the first row itself varied as shown. A node reads a client's requests singly. A list stands for the requests that another node relays in a packet.

| design | encode | decode singly | decode in a list |
| --- | --- | --- | --- |
| one flat enum, derived | 32 to 34 | 55 to 59 | 29 to 31 |
| the split alone | 35 | 48 | 29 |
| with named operations, and the tag applied in a `#[cold]` function | 35 | 71 | 46 |
| the same, with an early return | 35 | 69 | 41 |
| the same, changing the result in place | 35 | 69 | 44 |
| a visitor that branches on the id before it reads the operation | 36 | 76 | 51 |
| **the tag applied inline** | 34 | 54 | 36 |
| the same, with `cold_path` | 34 | 55 | 36 |

The wrong guess was that a cold branch is free. It cost 17 to 23 ns, probably because a call makes the compiler assemble the operation in memory and copy it.
The machine code was not read. With the chosen design a client's payment costs what it did, and **a relayed one about 7 ns more for each hop**. That goes when the tag does.

## Considered, and not built

- **A split `Answer`.** Redirects and refusals answer every audience, and so do `Done`, `Routes` and `OtherVersion`. No function on a payment's path lists the other answers,
  so a split would add a second table and shorten nothing.
- **New rows for the nine in format 4.** A client cannot tell a node's version before it asks, so it would need both forms.
- **Taking the tag off a response's id.** A node must repeat the id of a caller of 0.1.0, and the codec has no state. So the id stays whole, and a caller gets it from `Op::request_id`.

## How it was checked

- `crates/sim/compare-traces`: 26 traces were identical across the split. Across the new path and names 39 were, once the new names were printed as the old ones.
- `bench/rolling-upgrade` passed from the real 0.1.0, with its clients: 401,098 transfers, none unanswered.
- Two things differ on purpose. A census no longer tags its `ReceiverRoster`, where the tag meant nothing. And the simulator counts traffic under the new names.

## What is left

- The log still holds a freeze at version `u64::MAX` where a probe needs a linearizable read. Making that a read changes a rule.
- `PendingRequest` holds any `Op`, so the leader's functions unwrap their audience, and every request carries a payment's fields.
- `AdminOp` keeps five operations of older programs, only to refuse them in words. `Import` and `CheckedImport` are still two.
- Archive marks are still a false stream, which needs new bytes.
- `NoOwner` still answers several waits: for a leader, for joining, for a lease, for a token's check and for an order's confirmation. Format 4 cannot divide them, since they
  go to clients, and a client of 0.1.0 cannot read a new reason. Every caller does the same for all of them, which is to ask another node.

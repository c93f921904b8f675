# The states of vouching, one meaning for a word, and cycles of files

None of this was meant to change what a node does. The evidence for that is [at the end](#evidence).

## Vouching

Vouching was eight fields in three structs. Two files each wrote and parsed part of the bytes `?`, `!` and `~` in Raft's context.

| type | replaces |
| --- | --- |
| `State`: unvouched, provisional or outright, with three named transitions | two flags, of whose four combinations one meant nothing |
| `Flaw`: none, a broken log or an old copy | two flags. No caller looked at the broken log of an old copy, and both were cleared together |
| `Assurance`, which has five values | every use of the bytes |

One thing differs, for input that no node sends. An append, heartbeat or vote with other bytes is dropped. Before, it passed for outright unless they began with `?`.

Two designs were rejected on reading, and not built:

- **One enum for everything.** The cleared term and the votes belong to a term, and the caveat is logged and outlasts a revocation. They vary independently of the state.
- **A borrowed doubt as a variant of the caveat.** The note of the borrowing survives a change of the caveat, so that would change a rule: an overruled leader can hear a late deferred vote.

## Words

| word | is kept for | its other meanings became |
| --- | --- | --- |
| doubt | a leader that old copies may have elected | a caller's *suspicion*, a key that *needs a look-up*, an *unresolved* receipt, an *unknown* outcome, a token that a node *cannot judge* |
| release | a hold's and a node's, which are both commands | a handoff's *discard*, and a *version* or *build* of the program |
| `Link` | a catalogue's | `NodeConnection`, `PeerLink`, `OverlayLink`, `CopyLink`, `LinkLoss`, `SimulatedLink` |

`HOLD_TIMEOUT` became `PENDING_TIMEOUT`, `Room` became `MemoryQuota`, and keepers and fellows became voters. A handoff's stage `released` and the finding `release_too_old` are public, so they stay.

## Cycles

Nine cycles outside `node` were broken, each by moving a shared type, function or limit below the files that use it. The layers' test keeps them out.
`http`, `monitor`, `check` and `placement` depend on `types` instead of `ledger`.

`disk` builds no `Node`: the small crate `startup` joins the two. `disk` still imports the types of a node's writes.

One thing is left. Outside `node`, the test does not follow a parent's exports. Through those, cycles remain in `ledger` (the largest, around its store), `archive`, `types`, `placement`, `check`, `monitor`, `disk` and `drill`.
All eight were about to be redesigned, and moving their types first would only have caused conflicts.

## Evidence

- The states: traces with every message were identical for 2 seeds of each of the 14 families, and for 60 seeds each of `passing`, `single`, `lasting`, `volumes`, `disaster`, `sleepers`, `trust`, `clones` and `broken-logs`.
- The names and cycles: at first all 42 traces differed, because a trace prints the name `Room`. With that name replaced in the old traces, all were identical.

# Grouping `node` by feature

## The problem

`node` was divided by who calls a file: `node/`, `leader/` or `cluster/`. So backups lay in two folders, and so did tokens. Nearly every function
was a method of `Node` or took `&mut Context`, so its signature did not say what it could change. Redesigns of the request path, the engine and
placement would all have met in the same files.

## What was chosen

Each feature has a folder below `leader`, owns its state, and takes only the borrows that it uses. [ARCHITECTURE.md](../../ARCHITECTURE.md#inside-a-node) lists them.
A feature's durations are in its `timeouts.rs`, with compile-time assertions where they depend on each other.

| | before | after |
| --- | --- | --- |
| signatures with `&mut Context` | 104 | 22, none in a feature |
| signatures with `&Context` | 25 | 7 |
| files with `impl Node` | 21 | 16 |
| fields of `Node` | 26 | 26 |
| fields of `Context` | 22 | 21 |
| groups of files that import each other | 5, with 33 files | 0, which a test keeps |

The later counts include the division of requests by audience, which was made at the same time and added files with `impl Node`.

In a second step `Node` was left only the routing. Making, reserving room for, trusting and deleting a replica are methods of `Replicas`, which holds the
tombstones, and a checkpoint is a type of its own. `node/mod.rs` fell from 668 lines to about 430, and `cluster`, `flow`, `context`, `replica` and `node` got their tables of timeouts.

## Options

Only the chosen ones were built.

| question | chosen | passed over |
| --- | --- | --- |
| How does a feature borrow? | Plain parameters, and a struct of references where many functions need the same ones (`Network`, `Placing`, `Slots`, `ArchivingContext`). | A trait on `Context` for each feature: its methods would each borrow the whole, so two parts could not be held at once. For the same reason `network!` is a macro. |
| How does a feature read replicas, which lie above it? | The trait `Groups`. | Passing a list, which would be built in every turn. |
| How does it send a request on? | It returns the request, and `node` dispatches it at once. | A queue that is drained later. That would reorder calls and random draws, and copy each payment again. |
| How are the layers kept? | A file moved only once it had ceased to name `Node`, so the test needed no exception. | Rows for single files, which would let one folder span several layers. |
| Where are the timers of holds? | `holds`. | `time`, which lies below `context`, while timers propose commands. Gossip stays in `cluster` for the like reason. |

## Evidence that nothing changed

`crates/sim/compare-traces` compared each of the five steps with the commit that it was built on: three seeds of every family of faults,
39 or 42 in all, with every message. All were identical. Speed was not measured.

## Wrong guesses

- An assertion that the check of a leader's quorum outlasts an election timeout was true of the numbers, but nothing depends on it. It was dropped
  when the planted bug `slow-failover` turned out to contradict it: a planted bug that does not compile tests nothing.
- The count of cycles above reads only `use` lines. The test reads every path, and found one more cycle, through `node/load.rs`.

## What is left

- `Node` and `Context` have about as many fields as before. Nesting them would lower the count, and limit no access.
- `Consensus` is one type whose methods lie in many files, and call each other. Its imports have no cycle only because its plain structs moved to
  `state.rs`, which opened their fields to the whole folder. The test does not see calls of methods.
- `RpcTag` names every feature's calls in one enum, in `context`, and stays so. All calls share one `routing::Calls`, for its suspicions and throttles,
  so they need one type of tag. A boxed tag for each feature would cost an allocation a call, and the compiler's proof that each answer has a taker.
- `flow/batching.rs` keeps its four durations, which define the beat together.

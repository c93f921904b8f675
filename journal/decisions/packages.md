# Libraries for Rust, Python and TypeScript

**The problem.** A wallet in Python had to copy 60 lines of keys and retries from an example, and one in TypeScript had nothing. A mistake in those
lines pays twice. The Rust library was named `client`, and pulled in the ledger's state machine, because `AccountId` was defined beside it.

**Rust.** The values that cross the wire moved to a new crate, `types`, which `ledger` re-exports, so the server's code hardly changed. Folding
`types`, `wire`, `routing` and `access` into the library would give one package and not five, but the node needs all four, and would then depend on the client.
`cargo package` looks for a package's dependencies in a registry, even when they are packaged in the same command, if they have `publish = false`.
We kept that guard, and `.cargo/config.toml` patches the four to their paths. The server's crates have no version in the workspace's table, so packaging fails if
the library ever depends on one. What is left: `wire` also defines the messages between nodes, and `access` can make certificates, and the library compiles both.

**What is generated.** Only the types, by `datamodel-code-generator` and `openapi-typescript`. We did not try a generator of whole clients: what matters here
is when to retry and what is final, and OpenAPI can state neither. Requests are typed dictionaries, so a new field needs no handwritten code.
The error codes were strings scattered through one file. They are now an enum, from which the description lists them, and the subset that are rejections.

**Outcomes are values.** With exceptions, one `except Exception` treats "unknown" as "not paid". So a call that takes a key returns one of four types. In Python an outcome
has no truth value, since `if client.transfer(...)` would take a rejection for a payment. A 422 counts only if its body is the ledger's problem, and a 201 only if it repeats the key.

**Freezing is not idempotent over HTTP.** If the answer to a freeze is lost, its retry gets `version_mismatch`, because of its own first attempt. The packages
then read the account, and report success if it is exactly one version on and in the state that was asked for. They never retry with a newer version, which could thaw a card that was frozen since.

**One set of tests.** Each package has a small driver that takes calls as JSON, and the tests are written once, in Rust, beside the harness that starts clusters.
They use the wheel and the tarball as installed. Six bugs were planted by hand in each package, one at a time, and the tests caught all twelve:

| bug | caught by |
| --- | --- |
| a 400 is final; any 201 is believed; a 503 is not retried; the next node is never tried; a retry takes a new key | `spoiled_answers_are_never_taken_for_rejections` |
| a conflict is a rejection | `every_call_reaches_the_ledger` |

HTTPS was tried by hand in both, with and without the cluster's certificate, and has no test.

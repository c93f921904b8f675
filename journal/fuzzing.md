# Fuzzing

**The problem.** A panic ends the whole process, and with it every replica on the node. So no bytes from a client or a
disk may cause one.

libFuzzer works on stable Rust with a few compiler flags, so `crates/fuzz/run [SECONDS]` needs only a C++ compiler. The
seeds are not files in the repo: each run makes them from two real nodes that pay, split, merge and checkpoint, so they
never go stale. `cargo test -p fuzz` mutates the same seeds blindly, 10,000 inputs for each target.

`crates/fuzz/run 420`, one core for each target:

| target | reaches | inputs | edges |
| --- | --- | --- | --- |
| `frames` | the decoder, for every kind of frame; what decodes must survive being passed on | 25,757,616 | 3,669 |
| `requests` | a node that serves, with whatever a client can say | 1,601,501 | 8,058 |
| `files` | a data folder, up to a started node | 2,005,365 | 4,223 |
| `resealed-files` | the same with every checksum made right; in this run, only up to the decoded log | 2,605,737 | 3,445 |
| `snapshot` | the ledger's reader of slices | 11,806,268 | 1,788 |
| `http` | every path, query, key and body | 15,798,707 | 1,195 |

That is **59.6 million inputs and no panic**. An earlier run of 300 s had 44.2 million more.

**What it found.** Plain mutation of files only ever meets a checksum. With the checksums made right, the first 200,000
inputs hit seven different panics. Three were readers that trusted their bytes, and are fixed ([bugs.md](bugs.md)).

The other four came from *applying* a history that is well formed and false: a credit to an account that never existed or
has another currency, and a roster that skips a version or is no change that Raft allows. Only a bug or a forger
writes such a log, and all replicas would hold the same one, so stopping with the files intact is better than all of them
setting their disks aside. At first they stayed panics, and the target stopped short of applying entries, which
[gave up too much](test-changes.md). Now the node stops with a message, and the target goes up to a started node again.
It then found an eighth panic after 2.6 million inputs, a roster with a replica numbered 0. With that mended it ran 3.2
million more, and found none.

**Not covered.** Packets from other nodes are decoded but not acted on: a node trusts its peers not to lie, and the
simulator supplies the honest disorder. Nor are the archive's Parquet files fuzzed.

# Fuzzing

**The problem.** A panic ends the whole process, and with it every replica on the node. So no bytes from a client or a
disk may cause one.

libFuzzer works on stable Rust with a few compiler flags, so `crates/fuzz/run [SECONDS]` needs only a C++ compiler. The
seeds are not files in the repo: each run makes them from two real nodes that pay, split, merge and checkpoint, so they
never go stale. `cargo test -p fuzz` mutates the same seeds blindly, 20,000 inputs for each target.

`crates/fuzz/run 240` on `9aa4987`, one crowded core for each target:

| target | reaches | inputs | edges |
| --- | --- | --- | --- |
| `frames` | the decoder, for every kind of frame; what decodes must survive being passed on | 14,080,409 | 4,273 |
| `requests` | a node that serves, with whatever a client can say | 1,236,549 | 9,910 |
| `files` | a data folder, up to a started node | 1,350,206 | 4,405 |
| `resealed-files` | the same with every checksum made right | 1,246,395 | 6,296 |
| `snapshot` | the ledger's reader of slices | 5,708,558 | 1,949 |
| `http` | every path, query, key and body | 9,041,248 | 1,294 |

That is **32.7 million inputs and no panic**. It went on from the inputs kept by a run of 51.3 million on `9114bd9`. Runs on
older code had 59.6 and 44.2 million more. None of them panicked.

**What it found.** Plain mutation of files only ever meets a checksum. With the checksums made right, the first 200,000
inputs hit seven different panics. Three were readers that trusted their bytes, and are fixed ([bugs.md](bugs.md#an-unreadable-entry-under-a-good-checksum-panicked-the-node-at-every-start)).

The other four came from *applying* a history that is well formed and false: a credit to an account that never existed or
has another currency, and a roster that skips a version or is no change that Raft allows. Only a bug or a forger
writes such a log, and all replicas would hold the same one, so stopping with the files intact is better than all of them
setting their disks aside. At first they stayed panics, and the target stopped short of applying entries, which
[gave up too much](test-changes.md#fuzzing-with-corrected-checksums). Now the node stops with a message, and the target goes up to a started node again.
It then found an eighth panic after 2.6 million inputs, a roster with a replica numbered 0. With that mended it ran 3.2
million more, and found none.

**Not covered.** Packets from other nodes are decoded but not acted on: a node trusts its peers not to lie, and the
simulator supplies the honest disorder. Nor are the archive's Parquet files fuzzed.

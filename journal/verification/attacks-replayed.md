# The attacks on `224d617`, replayed

Somebody who wrote none of the fixes replayed these on a release build of `0a8f5f4`, with three real nodes on one machine, over HTTP and
without credentials. Builds shared its 32 cores, with a load average of 50 to 100, so the times are rough. Each was run once.

| attack | result |
| --- | --- |
| Keys that all collide under the old hash, for 20 s at up to 10,000 a second | 199,000 were answered. Honest payments took 4 ms at the median and 67 ms at most, and the cluster paid 0.5 s after all nodes were killed. **On `224d617`:** 10,000 were answered, honest payments took 1.4 s and up to 4.3 s, and the restart took 10.8 s. |
| Account ids that all have one key, for 20 s | 327,650 were opened. Honest payments took 21 ms at the median, as they do beside ordinary ids, and the restart took 0.5 s. **On `224d617`:** 71,248, 59 ms and 8.0 s. |
| All clocks and callers a year ahead for 2 s, and then for 25 s, with a retry window of 2 s | Afterwards two riders, the reserve and a payer that was opened later all paid with the archive gone. The 4,060 keys of the faults were retried at once, and twice more a year on. None changed its outcome, and the payee held exactly one credit for each key that paid. |
| The file with a paid key is missing, and then holds another file's contents | The retry got 503 both times, and its first outcome once the file was back. |
| `--memory 64MiB`, and accounts opened until refused | It refused at about 699,000 with a 507, also after a restart, and went on paying. |
| `/readyz` | True on every one of 306 probes, idle and at 45,000 transfers a second. After a SIGTERM or a kill under that load a node was ready in 0.4 to 1.0 s, and after losing its witness in 4.7 to 8.4 s. Gated so, nine restarts caused no 503, and 6 of 408 calls lost their connection, probably one that was kept from before a restart. With two nodes down it was false within 0.7 s. |
| 3,000 connections from single-threaded `wrk` | 79,802 answers in 4 s, and no error. |

## What was still wrong

- **Status rated a cluster that could open no account as `ok`.** It now warns, with `out_of_memory`.
- **`--memory` does not bound the process.** The nodes held 140 to 240 MiB. The 507 also takes 5 s to come, since the node retries first.
- **Status says nothing of a missing or misnamed archive file**, though the keys in it get 503 until it is restored. Only the log names it.

Since then the 507 comes at once, and status names a file that an old key needs (`archive_file_lost`). For the lost connections, see [the cost of HTTP](../decisions/http-tier.md#stopping).

## The outside check

One whole run with seed 1, unchanged, had 1,031,816 attempts at a transfer and 871 splits and merges. **Every promise about money held, and it failed on time.**
Promises 7 and 8 were broken by four stalls of 1.07 to 2.00 s and 54 slow calls, and promise 5 by 11 audits that got a 503 in the calm.
All fell within the same 11 s, with no fault in force. In those seconds the log's syncs took up to 1.0 s on all nodes at once, on a disk that
builds were also writing to. That is the likely cause, and is not proved. The run was not repeated, and is owed again on a quiet machine.

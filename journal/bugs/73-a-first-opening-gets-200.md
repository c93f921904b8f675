# 73. The first opening of an account could be answered "it already exists"

**Found by** the outside check.

**How it showed.** In the scene `what_a_dead_shard_leaves`, on `1b2a7902`, the only request that ever named a new account got 200, and not 201 (D8). The account was opened, and empty.
It was the first opening after every machine had rebooted, with the reserve's shard still away, and took 0.52 s. The next two took 0.02 s, and got 201. The scene had held on `b542a5d6`, in one run.

**Cause.** A node sends a call again when its leader fails or is slow, and the second attempt finds the account that the first has opened. Pausing the leader's followers for 1.5 s shows it.
A caller who takes 200 for an id that somebody else has is misled. Creating a currency was answered in the same way.

**The fix** is in `client::Session`, which the HTTP API and the command line use too, and in `crates/ledger/src/opening.rs`.

1. The call first sends a *probe*, which creates nothing. If the account exists then, it is not this call's, and the answer is 200.
2. Otherwise the leader says so without a log entry, with the number of *openers* that the account's bucket has counted. The call then sends the opening with that count and a nonce.
3. A bucket keeps the nonces of its last 32 openers, filed like everything else, so snapshots, handoffs and backups carry them. An attempt that finds the account is told 201 if its nonce is there,
   and 200 if the bucket has forgotten no opener since the probe. Otherwise the answer is "unknown".

Before the upgrade to format 3 there are no openers, so an opening that finds the account which its probe did not is "unknown".

A probe is an ordinary `Open` or `Issue` whose request id has a tag, because a caller cannot tell a node's release, and the last one closes a connection on an operation that it does not know.

| what lost, on paper | why |
| --- | --- |
| Keep each opener for the retry window, and send no probe. | To know that an opener which is not remembered is not its own, a call would have to trust the rates of two clocks. Memory would follow the rate of openings. |
| Say "unknown" whenever a call was sent twice. | Every repeat for an old account would fail in a failover. A leader that steps down also sends its requests again, unseen by the caller. |
| Read the account first. | A token may open accounts that it may not read, and a read takes a log entry. |

**The tests** are in `crates/sim/tests/openings.rs`: through a crash, a pause and a cut at each moment of the call, with a rival, through a relay, before the upgrade, and through a split, a merge and a power cut.
All four fail when the session sends no probe. So does `api::the_only_request_that_opens_an_account_is_told_that_it_did`, the case with paused followers. `crates/ledger/tests/rules/opening.rs` has the forgetting, and a handoff at each step.
The simulator now judges every such answer in every run: only one call is told that it created an account, and none is told otherwise unless another may have.

**What it cost.** A new account takes two round trips and one commit, and two requests of a library token's rate. `load` and the refill of cashiers do not care who opened an account, and send no probe.
A bucket keeps up to 256 bytes, which is 4 MiB for a copy of the whole ledger, however many accounts it has. Format 3 has two more operations, commands and answers, and one more record in copies.
Before the upgrade, an opening that meets a failover, or loses a race with another, gets 503, and its repeat gets 200. A token with `open` can learn that an account does not exist without opening it.

**What was left** went with [the end of formats 1 and 2](../decisions/old-formats.md), and so did its test and the openings without an opener. `c61c1d0`'s library, and the HTTP API of its nodes, send no probe, and its nodes take a probe for the opening itself.
No change of this release reaches what those nodes apply and answer. Nor can a new node put that library right. Its second attempt has
the bytes of another caller's first, but for the request's id, which the protocol does not make unique, so 201 could go to both. And to answer "unknown" for every account that exists would leave a repeat no way to succeed.

**What was tried to break it.** On real processes, up to three rivals opened each of about 50,000 accounts and 900 currencies, by HTTP and the command line, through kills, pauses, cuts, a power cut, splits, merges and an upgrade, and pairs of library calls opened 4 million more.
No two were told that they had made one, and the only answers that denied it wrongly, for 3 accounts, came while nodes of the last release served.
Two overlapping loads of this release funded 400,000 accounts once each under pauses, though one that overlaps a load of the last release's program funds many twice.

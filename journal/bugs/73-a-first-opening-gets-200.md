# 73. The first opening of an account can be answered "it already exists"

**Found by** the outside check.

**How it showed.** In the scene `what_a_dead_shard_leaves`, on `1b2a7902`, the only request that ever named a new account got 200, and not 201 (D8). The account was opened, and empty.
It was the first opening after every machine had rebooted, with the reserve's shard still away, and took 0.52 s. The next two took 0.02 s, and got 201. The scene had held on `b542a5d6`, in one run.

**Cause.** A node sends a call again when its leader fails or is slow, and the second attempt finds the account that the first has opened. Pausing the leader's followers for 1.5 s shows it.
The answer is true, since the account exists in that currency. But a caller who takes 200 for an id that somebody else has is misled. Creating a currency is answered in the same way.

**What is left.** No fix has been built. To answer 201 after a resend would be worse, since two customers could then each believe that an account was theirs. To answer "unknown" would fail openings at every failover.
An exact answer needs the shard to remember which call opened each recent account, as it does for a payment's key, which changes its snapshots and handoffs.

**Test.** `known_bug_73_the_only_request_that_opens_an_account_is_told_that_it_did`, in `crates/pennyrail/tests/clients/api.rs`.

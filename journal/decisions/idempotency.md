# At most once, for ever, in bounded memory

*Refusing a late first attempt, as described here, was a mistake. [late-keys.md](late-keys.md) replaced that part.*

**The problem.** A retry of any age must never be applied again, and must get its first outcome. A remembered transfer
took about 210 bytes, and [now takes about half that](store.md#smaller-records). Either way, at 150,000 a second the ids outweigh
40 million accounts within three minutes.

**Options.**

- *Expire ids after a while*, as most payment APIs do. A retry after that pays twice.
- *Refuse every id older than a window.* Safe, but a gate that was offline for an hour loses all its fares, and the
  answer hangs on a clock.
- *Look up every new id in the archive.* It puts the object store on the commit path.
- *Sequence numbers for each client.* Exact and small, but callers must keep a session, which a card reader behind
  HTTP does not.
- *A floor for each account*: the date of the newest id that it has forgotten. Six bytes. We chose this.

An id above the floor that is not remembered is provably new. One at or below it is never applied: the archive gives its
outcome, or shows that it had none. A clock only decides when to forget, so a wrong one can cost an `id_too_old` but never
a second debit. Rejections are remembered like debits, or a late duplicate could succeed after its caller was told no.

**Details that mattered.**

- *Payers that do not exist* have no account to hold a floor. The first design gave them one for each shard, with rules for
  seals and merges. One for each bucket needs none, as a bucket is never divided. A new account inherits it; and an account
  opened while its rejection is still remembered has its own floor raised when that is forgotten.
- *The window shrinks under load.* Past 4 million records, each bucket forgets its share of the excess early, so memory is
  bounded at any rate. It never forgets what is not archived.
- *The outage budget must not hide an old outcome.* At first a shard over its budget refused every id that it did not
  remember, including forgotten ones, which add nothing to it. A test on real processes found that.

**The price.** A late first attempt fails if its payer has paid since, and that payment has been forgotten. A forgotten id
waits while the archive is down: in `scenarios/forgetful.toml`, such retries waited out the whole 8-second outage while
other payments went on. And a look-up costs [a few reads](old-keys.md).

**Evidence.** The simulator's windows go down to 30 ms and 4 records. In 1,000 seeds it read 562,587 files and gave
7,577 `id_too_old`, each checked against the whole archive. It catches a missing floor, a floor that a new account does not
inherit, and an unreadable file taken for an empty one, each within its first 10 seeds.

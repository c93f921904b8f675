# Following the operator's guide

**The question.** Does [deploy.md](../../docs/guides/deploy.md) work as it is written? We ran its shell blocks, cut from the file by a script,
once, at `1568dde`: five virtual machines of 2 cores, and one of 4 as the workstation, with `s3s-fs` as the bucket. Only addresses,
node names and the bucket were replaced.

A client paid over HTTPS throughout, with the guide's `shop` token: about 2,300 transfers a second among 2,000 of a million accounts,
unevenly, singly and in batches of 50. It had twelve requests open at most, gave each 2 s, and then sent the same keys to the next node.

**No payment failed, and none was wrong.** Of 396,760 transfers, 616 were rejected for lack of funds and the rest were paid. All 2,000
balances then matched the answers, 400 keys sent again (the 100 slowest among them) got their first outcomes, and the audit added up.

| section | what happened | longest wait of a payment |
| --- | --- | --- |
| a secured cluster | Four nodes, and a first payment 3 s after they started | |
| adding n5 | Listed at once, as idle | 22 ms |
| removing n4 | Drained in 2.1 s | 28 ms |
| restarting all four in turn | Each stopped in about 0.23 s, and all was well within 2.2 s | 65 ms |
| a lost disk, the founder's | Its replica was replaced, and it rejoined as idle | 342 ms |
| a lost majority: two nodes killed for about 4 s | `status` named them. One coming back was enough | 4.1 s |
| a power cut of all, unsynced writes lost | All was well 1.3 s after the start | 2.0 s |
| another, and n3 destroyed | `status` asked for `trust`, which helped. All was well 13 s later, and n3 was removed | 8.1 s |
| two of three disks destroyed, after the check | No shard served, and `trust` changed nothing, as the guide says | |

## Where we did not follow it

- **These machines do not run systemd.** A script stood in for `systemctl`, and ran the unit's own `ExecStart`, with its user and environment.
  A reboot was a power loss, the witness's removal, and a start. At the end we added one machine again under a real systemd 252, in
  a namespace, with the unit as shipped and its log sent to a file. It started, restarted, and came back after SIGKILL, and each time
  after the first the witness vouched. Its open files were capped at 20,000 there. Starting at boot was not tried.
- The program was built elsewhere, by the guide's command. The kit travelled through the bucket, not by `scp`.
- The "upgrade" installed the same build, and the "new disk" was an emptied folder. No disk was moved to another machine.
- The archive was not Amazon's S3, and `--replicas 5` was not tried.

## What it found

- **The wait between restarts passed too soon, in two ways**, both seen in a rehearsal on one machine. `status` is content once a node
  that never came back has been replaced, so a bad upgrade would have gone on to the next machine. The guide now waits for the node
  by name. And `status` [passed a copy that could not vote](bugs.md#status-said-that-all-was-well-while-a-copy-was-far-behind).
- A node that had not joined yet advised `pennyrail init`, which would have founded a second ledger. It now says when that is right.
- `useradd` failed on a machine that had been removed and was added again. The guide now looks first; that line has not been run there.
- **A split begun during the bulk load was aborted**, with no fault: "the receiver does not answer". The receiver's leader was up, with
  passes of up to 131 ms and a sync of 285 ms. We later found [a likely cause](bugs.md#a-slow-receiver-was-made-slower-by-repeats-of-its-parcels). Later splits took 0.5 to 1 s. So the cluster
  had **one shard** until after the first power cut, and four from then on. The rehearsal had four throughout.
- When two disks are destroyed, `status` still said to bring them back. Since `1f67774` it says `disks_lost`. There is no way to rebuild a shard from its last replica.

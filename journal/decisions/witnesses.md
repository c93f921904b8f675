# What a witness may say

**Problem.** A [witness](vouching.md) had two answers, "vouched" and "set it aside", and gave the second to every disk that it did not
expect. An attack from outside found two ways in which that threw out a majority of sound disks. Looking for more of the kind found four.
Each was shown by a failing test before it was mended.

| fault | what happened | now |
| --- | --- | --- |
| Two nodes start before their volumes are mounted, and are restarted on them. | The empty folders' witnesses rejected both disks. | Another disk's witness says nothing. |
| Containers have the same path and share `--witness-dir`. | They shared one witness. | Its name includes the node's address, and it is locked. |
| A disk runs on another machine, and returns. | It was rejected as an old copy. | A witness says nothing of a log that ends in another boot. |
| The same, but it is put back as it left. | **The old witness vouched for it.** | The head holds its own stamp; see below. |
| A volume is mounted while its node runs. | **The node wrote its own head over the volume's**, as it opened files by path. | It holds its folder open. |
| The founder reboots before others join. | Status said to wait for an election, for ever. | It asks for `trust`. |

"Says nothing" is the state after a reboot, so the rules of voting and their waits are unchanged. A witness still rejects a log of
its own boot that is shorter than it saw, or lacks a run.

**A wrong guess.** The first version ("Keep sound disks that meet another's witness, and never vouch for one that has been away") still rejected
a log of *any* boot that was shorter than the witness had seen, which seemed proof of loss. Seed 1115 of `--faults volumes` rolled a disk back, ran it
elsewhere until a unanimous election had vouched for it, and brought it home. Its old witness threw it out, and the shard never served again. The price
of the mend: a copy from before the last reboot now starts unvouched, where it used to be set aside, so `trust` could be given for it.

A review took back part of that price. The witness now also names the boot that its own followed. The disk has certainly left that
boot, so a log that ends in it is a copy, and is set aside. A copy from two or more boots ago still starts unvouched. One such disk
loses nothing, since it counts only in a unanimous election, as after a rollback with a reboot. Three of them can elect one another.

## Naming the witness

- *After the disk's id.* Nodes could never collide, and a late mount would not even cost a boot. But every disk would leave a witness on
  every machine that it visited, and nothing would ever overwrite one. Not built.
- *After the path and the address.* **Chosen.** No two nodes of a cluster have one address. The lock covers separate clusters on separate networks.

## A disk that is put back as it left

The disk and the witness are then, byte for byte, what they would be after a plain restart. No rule about their contents can tell.

- *Let a witness expire.* That puts a clock into safety. Not built.
- *Have the other voters remember each replica's latest boot.* This would cover every kind of storage. It needs a new durable field in each
  vote, and `trust` would go round it, as not every voter hears of that. [Built later](../bugs/17-old-folders-that-are-vouched-for.md), beside the stamp.
- *Bind the witness to the mount.* A container gets a new mount at each restart, and would never be vouched for. Not built.
- *Ask the file system.* **Chosen.** The head, which every run replaces, holds its own file's inode, time of birth, device, and the
  number that Linux gives each attachment of a block device. A copied file or a volume that was attached again no longer matches.

A start rewrites the head before its run is in the log. If it stamped the head then, a crash would leave a copy that passed for the original,
so the stamp is withheld until the run is logged (the planted bug `failed-start-stamps-a-copy`).

The stamp can only withhold a vouching, so a file system on which it is unstable costs time and never money. **It is not complete:** a snapshot of
a volume that is no block device, or a clone that ran elsewhere while the original stayed, goes unseen. The guide says so. Copied files are
tested on a real file system; attaching a device again is tested only in the simulator.

## Evidence

`crates/disk/tests/recovery/witness.rs`, `crates/pennyrail/tests/processes/disks.rs`, four scripts in `crates/sim/scripts/disks`, six planted bugs, and
`sim seeds --faults volumes`. That is a family of its own, so older seeds keep their draws. In it a node on an empty folder is cut off from
the others, since a replica placed there would be a lost disk beyond the bound; the scripts leave it connected.

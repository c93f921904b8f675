# Bug 94: damage to a log's last sync passes for a torn write

**Found by** a tester of the core, on real processes.

**How it showed.** Of three nodes, B loses power first. A payment is confirmed on A and C, and they lose power too. One bit of that record flips on A's disk. A and B start, and neither A's log nor status
mentions damage. Status advises `trust`, which takes both, and the same balance is spent again. When C returns, its copy of the first payment is overwritten. One damaged disk of three is within the fault model.

**Cause.** Only a later record or the witness can say that a record had been synced. After a reboot the last sync has neither, so a start dropped its broken record as a torn write, and kept no trace of that.
A unanimous election does not mind, but `trust` took the operator's word for something that no operator could know.

## The fix: filler

The first fix, below, took zeros for "never written". Damage can leave zeros too, and on real processes a plain `trust` then lost the payment. This file once argued that no fix was possible, since such a disk
is just what it was before the payment. That held only because segments were filled with zeros.

- **Segments get filler that derives from the salt and the offset**, with no zero byte. The unused rest of each sync's block gets it too, or zeros over a sync's second record would pass for padding.
  A segment that is used again has since [got only a block of it after each write](../decisions/log.md#a-used-segment-is-not-filled-again). One word is repeated through each 512 bytes: a different word every 8 bytes was written first, and would not compress.
- **A log that an earlier release wrote last counts as broken** for every replica that is not vouched for in that boot, even if a witness agrees. That covers whatever such a release has dropped.
  It replaced the four signs, the search for dropped records and the file `broken-DISK-N`, and closed the two gaps that they left.
- **0.1.0 still opens these logs.** The top bit of the label's count marks filler, which it reads as a file cut short. If it starts on one with no witness, its `trust` needs `--broken-logs`.

An ordinary power cut needs nobody, since a broken log still votes in a unanimous election. What remains is a write that the disk acknowledged and never made, which is
[an old copy](17-old-folders-that-are-vouched-for.md#what-no-rule-can-see), and a node that is running 0.1.0 when it is trusted.

**Tests.** `no_write_is_lost_unnoticed_wherever_a_segment_is_cut_short_or_turns_to_zeros`, the script `disks/trust-passes-over-a-log-whose-last-sync-is-zeroed`, and on real processes
`trust::trust_passes_over_a_log_whose_last_sync_reads_as_zeros`. The planted bug is `zeros-pass-for-filler`.

## The first fix

A torn write and such damage look alike, but both differ from a log that ends cleanly.

- **A segment is filled with zeros each time it is used**, and its label says with how many. So any other byte after the last whole record, or a file that is too short, shows that something may have been lost.
- **At least a block of zeros follows the log's end.** A write that outgrows its segment brings that block with it, and a start's copy of the last segment has one. So a file without one was cut short.
- **A segment of the last release may hold anything, but that release wrote whole blocks, and padded the last with zeros.** There the signs are a file that ends within a block, anything but zeros in the padding,
  the segment's salt, and a next record that is whole but for its salt. A clean end shows none of them.
- **A start that no witness vouches for notes that in the head**, before it drops anything. The note outlasts checkpoints, restarts and reboots. It concerns each replica until that is vouched for outright, and goes when it concerns none.
- **A plain `trust` passes those replicas over**, and the node's log and status say so. They still vote in a unanimous election, so an ordinary power cut needs nobody, however many logs it tears.
  If the missing disk is gone for good, `trust --broken-logs` takes them. Should the record then have been damaged, two disks of three were harmed.

The note is in the head and not in the log, since a start must replace the last segment before it can log anything, and since the last release reads past it. So it needs no new format.

**What lost, on paper.**

| design | why not |
| --- | --- |
| Tell a tear by its unwritten sectors, and set any other broken log aside. | A power cut may also leave garbage in the sector that is being written, on every node at once. That would set a majority of sound disks aside. |
| Let a plain `trust` take a record that has whole sectors of zeros. | Damage can zero a sector too. |
| Look only for the salt or the expected number, and zero nothing. | Most syncs fit one sector, and garbage over that sector looks like what an earlier use left there. |
| Sync a second record after each commit's. | It doubles the wait for the disk, and damage to both is as silent as before. |

**Tests.** The scripts `disks/trust-passes-over-a-broken-log` and `disks/broken-logs-are-trusted-on-a-stronger-word`; `crates/disk/tests/recovery/broken_logs.rs`; and on real processes
`status::it_names_a_log_that_ended_in_a_broken_record_which_only_the_stronger_word_trusts`. The seeds had missed it because their operator knew which disks had flipped bits, and never trusted those.
In `sim seeds --faults broken-logs` the operator does not know. The planted bug is `trust-in-a-broken-log`.

**What was tried to break it.** The disk's tests flip a bit in each byte of the last sync, fill it with garbage, zero its start, and cut the file short, in new segments and in used ones. They cut the power at every step of the start that drops the record.
The tester's case now keeps the first payment, and refuses the second. 1,500 seeds of `broken-logs` passed. One had first accused a replica that an election had vouched for in the last millisecond before a power cut:
the record of that survived, but the simulator hears of it only after the sync. It now allows for that.

**Cost.** After a power cut that really tore a write, and that a node did not survive, the operator needs the stronger word. A busy node writes each segment twice, once as zeros off the commit path, as it already did until
its first checkpoint. [The log's measurements](../decisions/log.md#a-sync-is-one-write-into-a-file-that-is-already-there) put such filling at 0.1 to 0.25 ms on a sync's p99; it has not been measured again. A start reads no more than before.
There is one new request. A node that goes back to the last release does not heed the note. The tester's case was also run on folders of that release, in format 2, and that release then read the folder with the note.

## Three holes in the first fix

**Found by** a tester of that fix, on real processes. In each, status named no broken log, and a plain `trust` lost a confirmed payment.

- A slow follower's segment grew beyond its zeros while the spare was being filled, and was then cut short between two syncs. Its length was compared only with the label's. The block of zeros mends that.
- In a segment of the last release only a whole salt counted, so a flipped bit in the salt went unseen, as did a cut before the record. The other three signs mend that, unless the record began a block.
- A start of the last release wrote the head anew without the note, so the note was gone when this release came back. An empty file, `broken-DISK-N`, now repeats it, and counts when the head has none.

**Tests**, in `broken_logs.rs`: `a_broken_record_is_remembered_through_a_start_of_an_earlier_release_until_the_disk_is_vouched_for`,
`a_segment_that_has_outgrown_its_zeros_shows_that_it_was_cut_short`, `a_flipped_bit_in_the_last_salt_of_an_earlier_release_is_noted` and `so_is_garbage_over_its_last_record_or_a_cut_before_it`.
Two more hold that clean ends of both kinds get no note, even if a start is cut short at any step.
The tester's cases now keep the payment. Without their damage, status names no log and a plain `trust` serves, on a grown segment and on the last release's folders.

**Cost.** A write that outgrows its segment is one block longer. If the power goes when its data is on the disk and the file's new length is not, it counts as torn, where it used to vanish. The last release reads all of this as before.

## A broken record that the last release has dropped

**How it showed.** The last release was the first to start after the damage. It dropped the broken record without a note, and began a run after it. Back on this release the log ended cleanly, and on real processes a plain `trust` lost the payment.

**The fix.** That release leaves the broken bytes where they lie. So replay now notes a broken end that is followed by a new boot in a segment of the last release. A start with a witness keeps its boot, and is not noted.
Nor is anything that a run of this release has followed, since that run's start has noted it, and the note may have rightly gone since.

**Tests**, in `broken_logs.rs`: `a_broken_record_that_an_earlier_release_has_dropped_is_noted`, and `a_start_of_an_earlier_release_breaks_no_log_that_ended_cleanly_or_had_a_witness`.
The first fails without the fix. On real processes a plain `trust` now passes that node over, whichever release wrote the record, and still takes it if the record is unharmed.

**Cost.** A write that was really torn under the last release can now ask for the stronger word too, until a checkpoint, for replicas that were not vouched for in the last boot. No format changes.

## A second attempt to break it

On real processes with ext4 volumes, 87 power cuts under load lost no payment that was checked: a plain `trust` revived all 58 that left the logs unharmed, and passed over all 29 whose last sync was then damaged, also after starts that were killed or met a full disk (only three cuts followed the reuse of a segment).
A plain `trust` did still lose a confirmed payment, on real processes, where the last release had written the damaged segment or had been started on the noted folder, and where a segment that had grown beyond its zeros was cut short between two syncs. Those cases have been mended since, as far as is told above.
Those mends met 17 power cuts under load on real processes, each followed by starts that were killed, and no confirmed payment was missing. The 13 that left the logs unharmed, on grown segments or the last release's too, named no broken log, and a plain `trust` served.
The 4 with a flipped bit in the last record were named and passed over, even after a start of the last release; segments that the last release had used twice were checked only by reading.

**On real processes** another tester tried 16 cases with either release as the writer, in which the last release then started first, starts were killed, or the releases took turns. All 12 damaged logs were named and passed over, and all 4 unharmed ones were trusted.

## `trust` for an old copy

It undid payments that the laggard lacked, unless a mark had happened to follow them. Each such payment now has [a log mark](../decisions/log-marks.md), which a leader in doubt reads, so the shard is outdated before any answer.
That goes for `--broken-logs` too. If both trusted disks have lost the payment it is [bug 5](05-the-latest-folders-are-set-aside.md). The test is `trust_for_an_old_copy_and_a_laggard_undoes_no_payment`.

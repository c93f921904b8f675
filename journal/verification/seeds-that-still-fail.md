# Seeds that still fail

Seeds 2,000,000 to 2,002,999 of each of the 22 kinds were run on `56818b3e`, and 21 of those 66,000 failed. Seven passed after the fixes of bugs 780 to 782, and one after [a mend of the fault](test-changes.md#damage-to-a-last-sync).
The other 13 are below. No judge was eased for them.

| failure | seeds | cause |
| --- | --- | --- |
| A payment gets no answer. | `disaster` 2000619 | Bug 55. The run skips to an early key's date, which is a pause of all nodes, and the payer has a hold. |
| The same | `disaster` 2001653; `fence` 2001163, 2002450, 2002715 | Not traced. Seed 5148 of `disaster` on `ac50694d` looks like bug 445: its hold was opened among wrong clocks, just before the backup. |
| A hold is short. | `upgrade` 2000153 | Bug 446. All clocks stepped six days ahead with the store's, and all nodes restarted 0.4 s later in format 4, where that counts as a reboot. |
| A consumer never catches up. | `salvage` and `misdated-salvage` 2000203 and 2001221; `misdated-salvage` 2001484 | The test, by the trace of the first. A long run has more events than pages of one event carry in 120 s. |
| A dead voter is not replaced. | `slow` 2001694 | The simulator. Two faults that resend packets compound their delays, so the dead node was still heard 30 s later. |
| A harmed replica is trusted. | `trust` 2002542 | Probably the judge. The replica was made again after a rollback, and the judge dates it by its first making. |

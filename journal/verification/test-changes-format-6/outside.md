# Changes to the check from outside

They followed [its first whole run on format 6](../outside-check-format-6.md).

| what | why it was wrong | change | as strict? |
| --- | --- | --- | --- |
| `interrupted_pay` | Beside paused followers the command now learns no routes, so it sent nothing and printed no key. | The followers' syncs hang instead. | The same claim, with the payment in flight. |
| `rolled_back_to_an_uncommitted_entry` | The killed leader was recorded as out, and could not then pay beside one follower. It could not be staged. | The election takes place without the archive, with every voter. Both followers are then paused. | The same claims. Nothing checks that the copy has an uncommitted entry, now as before. |
| `terms_in_batches` | From format 6 a refund and a capture have a `breakdown` row too, as documented. | It expects those rows. | It still asks for exactly the documented set. |
| `feed_through_handoffs` | Its last wipe can follow a pause at once, which is two outages in turn. | The same faults. If status then advises `rebuild`, it is run, and must succeed. | It no longer asks the shard to mend itself then, and nor do the promises. |
| the four `reboots_*` | They wipe one node while another is out, on purpose. | The same. | Likewise. That found bug 1852. |
| those, and both `rotation_*` | They crashed, since `commuting` had gained an argument. | It has a default. | Yes. |
| `old_folders_that_nothing_outdates` | It asked for what case 1 of the fault model shows to be impossible. | The shard must serve, keep all from before the copy, lose the payment whole or not at all, and pay its key once. | **Weaker** on the loss. Stricter otherwise: to answer nothing no longer passes. |
| `trusted_old_copy` | Its payment was never confirmed, as it lacked both a voter and the archive. So it reported a loss that had not happened. | The payment must be confirmed. Nothing may be undone before `trust`, whose word is false. Then as above. | **Weaker** after `trust`. See below. |
| the judges of stalls and service | They timed a kill during an outage of the archive as a plain failover. A shard that lacks both serves nothing. | Calls have 2 s from when either is back. | **Weaker:** that excuses shards with no replica on the node too, since the record does not say which those were. Two doctored records test it. |
| the judge of tokens | In an upgrade it held old nodes to the fix of bug 903. | A read beyond a token's payers is not judged while its node may run the old program. | The same for new nodes. |
| the guests of a run | They gave up after 5 s if the first fault came before they had started, and the run had no verdict. | They wait 2 minutes for their first request. | It is no limit of a promise. |

`trusted_old_copy` now copies the disk after the crew has been recorded, so that nothing in reach can tell it from the true one. With a copy from before the crew's term, `trust --lost` also lost the payment.
There the mark names a term that neither trusted disk knows, so the command could have refused. The fault model leaves that to the operator's word, and no scene asks for it.

In Rust, `packs.rs` now shares its helper that packs a folder, and the generated Go client also reads values of a later version. Neither asks less.

## A second reading

It is by a second reader, a model that wrote none of them. It read each change, and played no scene.

| change | verdict |
| --- | --- |
| `interrupted_pay`, `terms_in_batches`, the default of `commuting`, the guests, and the two in Rust | As strict. [The guide](../../../docs/guides/analytics.md) does give those `breakdown` rows. |
| `rolled_back_to_an_uncommitted_entry` | As strict. Its election is now one with every voter, which is another path than before. |
| `feed_through_handoffs`, `reboots_*` | Weaker, as far as the stated price of two outages in turn. But neither checks that a replica was out when the disk went, so needless advice to rebuild would pass. |
| `old_folders_that_nothing_outdates`, `trusted_old_copy` | Weaker, and the fault model forces it. They now pass while the payment is lost, so only [W11](../promises.md#what-has-been-weakened) records that. The copy that `trust` could have refused is played by nothing. |
| the judge of tokens | As strict for a node that runs the new program throughout the call. |
| the judges of stalls and service | **Weaker than they had to be, and now mended.** |

The record does say which shards had a replica on the killed node, since it lists them ten times a second. The judges now excuse only those, and any range that was moving, since no list shows a split's new group.
They had also excused a stall that was too long before the kill. Three doctored records that passed now fail.

A run on five nodes with ten such kills held. Of its 80 pairs of a kill and a range, 17 were no longer excused, and none of those stalled for over 0.05 s.
The judges still excuse a shard that has scribes, which takes more nodes than any run with this fault has.

Another model read that last change, and found it stricter than the first form, and otherwise alike. A payment whose payee is on a stopped shard is not excused, which is right, since any replica can confirm a payee.

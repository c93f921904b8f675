# 136. The last release's `drain` disowned the nodes of a split's receiver

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** Six upgraded nodes were in format 3. A split was sealed, and two of its receiver's three nodes died. The `drain` of `c61c1d0` said of each that it "is empty, and may be stopped".
With their folders deleted, as the guide says, the split stayed stuck and 9 of 20 funded accounts could not be read (D20, B18, G27). It showed in 4 runs of 4.

**Cause.** The fixes of [bug 68](68-a-sealed-receivers-nodes-are-disowned.md) and [bug 80](80-drain-overlooks-an-unsealed-split.md) are in the client. The old one counts a silent node's replicas from the routes,
none of which names a receiver, and nodes confirmed its drain and its removal whatever was under way.

**Fix.** That client's orders are untagged and name no version, and no others are. The node that takes such a drain or removal checks it, and from format 3 so does the first shard's leader.

| what that node knows | its answer |
| --- | --- |
| No route names the node, and some split is sealed, or a replica here is giving a split that has chosen the node. | A conflict, which says to keep the folder. It is final, because the caller would not count again after a retry. |
| Otherwise, the routes may not name every member: a split is sealed, or some shard has shown no leader. | Try again. A seal of the usual length only delays the order, and a stuck one makes it time out. |

**Test.** `the_last_releases_command_line_cannot_disown_a_node_that_a_split_has_chosen`, in `crates/pennyrail/tests/processes/isolation.rs`, sends both orders as that release does, before and after a seal.
It fails without the fix. In the tester's case, run once with `drain` and once with `remove`, the old program is now refused and all 20 accounts are read.
Among 18 splits, and merges between them, in formats 2 and 3, all 24 of its ordinary drains ended, and so did the drain and removal of a dead node afterwards.

**Cost.** The last release's command line can drain or remove no node while a split is stuck at its seal, or a shard has had no leader since its nodes restarted. Its order about a node that no route names fails if it meets
the moment of any seal, or a split that has chosen that node, and must be given again. This release's command line, library and HTTP callers are not affected, and no format changes.

## What that left

The old `drain` counts first and then sends the order. If it counted nothing, it says "empty" as soon as the order is confirmed. Otherwise it waits until neither the routes nor the node show a replica.

- **A node that is chosen after the count.** The order does not carry the count. So a node cannot tell this caller from one that counted a replica and will wait, which is the ordinary drain.
  To be safe it would have to hold back every confirmation until the node is empty, and each drain that takes longer than the caller's timeout would then fail, as would `--no-wait`.
  `known_bug_136_the_last_releases_command_line_calls_no_node_empty_that_was_chosen_after_it_counted` shows it.
- **A split that the nodes which take the order do not know of**, because they hold no replica of its giver and have not heard of a seal. Its giver aborts it on hearing of the drain, so harm takes a seal that is in the log by then,
  or a giver that does not hear. The same goes for a silent node that some route still names, whose drain is accepted before the seal. Asking every shard's leader before each such order would narrow this,
  but would not mend the first case, and was not built.
- **A node of the last release** confirms the order as it always did, until the upgrade to format 3.
- **The old `status`** says that no shard counts on a receiver's silent nodes. It works that out from the routes, and a route to a group that does not own its keys yet would misdirect every caller.

So [the guide](../../docs/guides/upgrade.md#before-you-start) now says to upgrade the command line before any drain or removal.

**What was tried to break it.** A tester sent about 70 of the last release's drains and removals during sealed splits, in both formats, and none was confirmed. During an unsealed split all 10 were refused in format 3, but 9 of 10 were confirmed in format 2,
which fits the second case above. About 150 ordinary drains still succeeded. By reading, a node that a repair adds to the new group before the seal is overlooked too.

## The end

That command line is unsupported, and every order of it is refused: `late_orders::a_binary_order_without_a_version_is_refused`. The partial check above and its two tests are deleted.
Its `status` sends what any caller sends, so no node can refuse that.

# Old data opens, and old programs are unsupported

**The problem.** The code compared the cluster's format with 3 in 44 places, to keep `c61c1d0`'s nodes and callers running. Ten known issues existed only beside those programs, and no change here could reach them.
Yet their data, which cannot be replaced, was [refused](../bugs/143-an-old-folder-is-refused.md) two formats later.

## What was chosen

A build serves in two formats, and reads all. A node that starts on an older folder logs `Record::Format` with the build's oldest, as the first record that it adds. Nothing is converted, since a format only adds variants.

That is the state of a node which restarts and at once hears of an upgrade. Nodes have always heard of one at different moments, in the middle of handoffs and orders, so a migration has no steps of its own to go wrong.
After a crash the record is either there or is written again. The node takes the oldest format and not the newest, so that it fits a cluster which has not yet been given the order.

What is left is the node whose peers still run. Its first packet would stop each of them, and its own folder could not go back. So one step of a mistaken rolling upgrade would stop the ledger. There are two guards:

- **Before anything is written**, the server asks each node that the folder names for its status. If one answers in too old a format, the start is refused, and the old program can go back on the untouched folder. It costs up to 2 s, once.
- **Silence proves nothing**, so safety does not rest on that. A raised node drops packets of too old a format and answers with its own, at which an old program stops by name. Neither ever counts the other's vote.

## What was not

These were weighed, and not built.

| option | why not |
| --- | --- |
| `pennyrail migrate --data DIR` | It knows no more about the peers than a start does. It is one more step on every machine, and awkward in a container or for a node that a scheduler starts. |
| Wait, in the old format, until every node runs the new program | One dead node would stop the ledger, and could not be removed without serving in the old format. |
| Ask the peers from inside the running node | By then the start has rewritten the head and begun a segment, which the old program may not read. |
| Go on reading packets of the old format | What handled their messages has been deleted. |

The first version (65848d5f) had neither guard.

## What it costs

An upgrade over more than one format needs a stop. A node that is started while it is cut off from a running old cluster stops that cluster when the cut heals, with nothing lost.
A load no longer [recovers](../bugs/135-an-older-loads-money-is-stranded.md) what an interrupted one of `c61c1d0` left in its own distributors. That money stays in the audit.

Whatever a build does only while in the older of its formats, a later migration skips. The one such step is the founding of the fence in format 3, which must move to the migration when that format is dropped.
The killed clusters below have no fence, so their test would show it.

Tagged request ids were to go too, but `7ef9068b`'s callers send them for probes and versions.

## How it was checked

The samples of single nodes had no archive of their own, so the real program could open them and not serve. Each earlier format now also has a cluster of four nodes, written by `37f5d8bb`, `c61c1d0` and `7ef9068b`.
It was killed with one split copying and one sealed, a drained node, a frozen account and a revoked token.

In nine more runs, six real nodes of format 1 or 2 were killed under payments, splits and merges, with open holds and a drain under way. They were started one by one in a random order, some were killed again at about the moment of the migration,
and in five runs all had lost their witnesses. Every balance matched the callers' own sums, and the holds, the policy and the drain were kept. Each run began with a mistaken rolling step, which was refused with the folder unchanged.
`bench/rolling-upgrade` from `7ef9068b` left none of 401,098 transfers unanswered.

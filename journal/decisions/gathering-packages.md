# Packages that gather

**The problem.** One process paid 1,100 times a second in Python and 1,700 in Node.js. A request over HTTPS costs either language 400 to 700 µs,
and a transfer inside a batch 12 to 26. So only fewer requests can help.

**When a batch leaves.** These were weighed on paper, and only the last was built.

| rule | its flaw |
| --- | --- |
| A fixed wait | A lone call pays it. |
| Two connections, and a batch is what came while both were busy | One payment to a dead shard on each stops everything, unless a timer frees them. |
| One request a millisecond | In a failover of 300 ms every batch has a slow transfer, so 300 connections are opened, each with a handshake. |
| Requests leave 0.25 ms apart for each that is unanswered | In a stall, other transfers wait for the next request: 12 ms after 300 ms, and 50 ms after 10 s. |

The last has no case of its own for a lone call, fills batches as the ledger slows, and opens about 50 connections in that failover.

**A slow transfer.** A batch's answer waited for its slowest transfer. A node could answer after a short time, and call the rest unknown, but under overload everything would
then be sent twice. So a caller may ask for lines, and gets each outcome when it is ready. A node of 0.1.0 ignores that header, and its whole answer reads as one line.

**A bad transfer** gets its batch refused. The package halves the batch until that transfer is alone, and then sends it by the single route, so its caller sees the usual problem.
Sending all singly at once would be simpler, but one bad call would cost a thousand connections.

**Which node.** Taking all nodes in turn would cost a payment 2 s whenever it was a silent node's turn. A node joins the turn only after it has answered an empty batch, which also makes its connection.

**Python, once.** `Client` and `AsyncClient` run the same coroutines, over sockets that block or that suspend. An event loop on a thread of its own would have cost a lone call two
switches, and does not survive a fork. `h11` replaced `httpcore`, whose asynchronous pool needs `anyio`.

**Measured** by `bench/packages/run`, once, on 8 cores of a busy machine, with three nodes of `3eb0c117` in memory. Each cell has payments a second, and the process's µs for each.

| callers | 1 | 64 | 1,024 |
| --- | --- | --- | --- |
| Python's threads, before | 392; 713 | 265; 3,687 | |
| Python's threads | 436; 613 | 3,904; 318 | 4,937; 275 |
| the same, held to one core | | 7,304; 96 | |
| asyncio | 463; 545 | 17,242; 39 | 32,803; 26 |
| Node.js, before | 564; 716 | 2,512; 416 | |
| Node.js | 445; 798 | 23,354; 26 | 70,039; 12 |

Threads stay far below the target of 15,000. One core is faster than eight, so the cost is in handing the interpreter's lock around.

**Not done.** The table of spoiled answers tests both Python clients and TypeScript, alone and gathered, but not the drill's HTTP client or the Rust library.

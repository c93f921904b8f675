# Format 4 on 120 small machines

## The questions

One machine of 32 cores cannot answer these. Its nodes share a scheduler and a disk, a packet between them costs next to nothing, and 1,000 of them fill it at rest.

1. What does one ledger's commit p99 cost, over the same machines as ledgers of 8? It was 2.2 times on 120. The target is 1.5.
2. How many machines of 2 cores carry a million transfers a second from gathering callers, at a p99 of 100 ms, with every answer checked? The target is 120, and the hope 48.
3. Do 1,000 nodes, several to a machine, keep every promise through a day with a fault every 3 s, at a moving p99 of 300 ms?

The first question names its size, and the other two fit on the same 120 servers. The scripts are first tried on 8.

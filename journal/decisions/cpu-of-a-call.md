# The CPU of a call, outside the edge

**The problem.** At the peak of `production-rush` the nodes' cores are [85% busy](moving-payers.md), and the event loops take about 40 µs of each call. No function has 4% of that.

In a profile of twelve nodes, the allocator had 7.4% of the loops' time. With each thread reusing its latest small blocks it has 4.8.
Payments and deliveries of one entry now share their prefetches, and a filter spares a payer without holds the search of a tree. That search and its admission fell from 2.0% to 1.2.

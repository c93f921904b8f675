# 1871. Among 128 full machines, a zone's loss stops some ranges for seconds

**Found by** [both](../measurements/128-machines.md) [runs](../measurements/128-machines-again.md) on 128 machines. **Open,** with no test.

**How it showed.** Without a third of the servers, ranges that had a majority answered nothing for 2 to 14 s. The ledger went on committing about 85% of its load, and caught up 10 s after the zone was back.
With no fault, one range also stopped for 2.3 s, and many payments waited longer while the load rose.

**What is known.** The first run blamed the store, which bug 1730 had swamped. In the second the store was less busy than before the fault, and most shards had recorded their crews within 2 s.
The survivors were full: with their hosts' share they had used three quarters of their cores already. Slow commits mostly waited for a core or worked on packets. One stalled shard elected three leaders in 7 s.

So it is probably bug 37's kind, where saturated machines keep replacing their leaders. That was not shown.

**After the fixes of 2030 and 2037,** [48 machines with room](../measurements/a-zones-loss-with-room.md) kept every promise through a killed zone and a silent one, where `0765af22` had waits of 2.4 s. At twice that load, waits reached 14 s until the zone was back.
It stays open, since 128 machines were not tried again.

# 1732. Among 128 slow machines, a few payments waited for minutes

**Found by** [a run on 128 machines](../measurements/128-machines.md). **Open,** with no test, since the cause is unknown.

**How it showed.** In about half of the seconds before any fault, some payment that began in it waited for over 2 s, and at worst 140. No range stalled then, and all were answered rightly in the end.

**Leads.** Callers were told that a payee's shard could not be reached. Payee checks had just begun to go straight to their leaders, over connections of their own. The same load as 16 small ledgers had no wait over 1.4 s. The histories were not kept.

The nodes' timed-out links all led to one machine, whose host took much of its CPU. So one starved machine may be the trigger, though it should not cost minutes.

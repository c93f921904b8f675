# No wall clock decides how long a gap was

**The problem.** With [the store's clock](the-stores-clock.md), any gap counted towards a hold once the nodes' wall clocks and the store's showed it. One time server sets all of those. Bugs 464, 467, 468 and 530, and most of 446, each ended in "the nodes see just what they would after a real pause or outage". They saw that only because they asked nothing but wall clocks.

**The rule.** A gap counts only if the system says that the process was stopped, suspended or restarted, and only as far as the machine's uptime shows it. The wall clocks and the store's must still show it too. Only after a reboot are those believed alone, and then it takes most nodes.

| a gap | what says that it was a stop | what bounds it |
| --- | --- | --- |
| SIGSTOP | SIGCONT | the uptime |
| a suspension | the uptime has gained on the monotonic clock | that gain |
| a restart | the start | the uptime in the log's last `Record::Clocks`, if the boot id is the same |
| a reboot | the start | the store's clock, less its logged lead |
| a hypervisor's pause, a frozen cgroup, a leap | nothing | it does not count, unless another node has run on |

The same bounds judge dates. While the store is away, clocks that the gaps cannot explain date nothing. Clocks that the stops explain need not wait for a slow store.

## What lost

| option | why |
| --- | --- |
| The uptime alone tells a pause from a leap. | It would have passed every test, since the simulator's leaps left the uptime alone. On Linux the uptime is the monotonic clock plus the suspensions, so it leaps too. The simulator's now does. |
| Count no pause of all nodes, as `158f405f` did. | It is the least code, but every SIGSTOP or suspension of all nodes makes holds late, with right clocks. |
| A caller's key is a third witness of a gap. | On paper. On one machine the callers leap too, and one early key would close everybody's holds. |
| A signalled stop needs no store. | On paper. A leap during a stop would shorten holds beside a right store, which promise 25 forbids. |
| A timeline of counts, on which each hold has its end. | On paper. It could replace timers, deadlines and jumps, but format 4 must be served with those until the next release, so it would only add code now. |
| A store that drifts stops nothing, as before. | Nodes that all drift look the same, and they dated entries 6 s off, against promise 30. Over 3 s now ties the clocks. |
| Without the rule that a jump of 1 s ties them, since 3 s does. | Built, and put back: after a freeze of 2.5 s only the leader had logged the lead, and a power cut made a hold 2.4 s short. |

## A key is a clock too

A machine that was frozen with all its clocks learns that only by asking. A key that is over a second ahead now makes it ask: the request waits for a check and a look at the fence that began after it came. So does a hold whose key is over a second old. Callers with right clocks and fresh keys never cause that.

## What it cost

- The code did not shrink, which was the aim. Nothing can go while format 4 is served, since its log has no uptime.
- Part of [bug 55](../bugs/55-holds-wait-for-most-nodes.md) is back: holds are late after a pause of all nodes that no signal tells of, and after a minority has rebooted alone.
- A store whose clock drifts by over 3 seconds stops new transfers. So does a leap of all nodes at once beside a right store, and a step of all while the store is away.
- An uptime may be a tenth slow, so an error of up to a tenth of a stop, shared by the store, still passes for time. So do 250 ms at a restart.
- A request with such a key waits for a look, 200 ms at most. A node makes one look at a time, 10 ms apart at least.
- The record of the time is about 25 bytes longer.

## A signal does not measure a stop

The first two rows of the rule were a wrong guess, and are gone. The uptime leaps with the other clocks, so it bounded nothing: a SIGSTOP of 0.1 s let a leap of 30 s pass for time ([bug 464](../bugs/464-a-shared-leap-shortens-holds.md)).
The option that had lost now wins: no pause of all nodes counts. A hold of 60 s lasts 90 through a pause of 30, where it lasted 60 to 62.

| option | why it lost, on paper |
| --- | --- |
| The payer's key must show the pause too. | Callers on the same machine leap too. |
| Ask `CLOCK_MONOTONIC_RAW`. | It would pass the script, which does not move that clock. But it reads the same counter, so a true leap moves it. |
| A second process counts while the node is stopped. | It is a true witness of SIGSTOP alone, which is the rarest pause in service. Any node that runs on is one already. |
| Count no restart of a minority either. | It would make holds late after a plain fault. It would help only if the uptimes and the store leap while every node is down, which promise 25 has always excepted. |

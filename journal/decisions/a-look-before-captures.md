# A look at the fence before each capture

**The problem.** Machines that are frozen with all their clocks can pay an expired hold's capture for about a second after they wake. That is case 5 of the fault model. A look before every payment had been tried, and had lost. One before captures alone had not.

**The trial** is in `4a65e9ea`. A capture waits as a hold's opening does: for a check of the clocks, and for a look at the fence if its key is old or the cluster has up to seven nodes.
It ran in the simulator, with all nodes frozen for a minute under a hold of 30 s. Each figure is one capture.

| nodes | the expired capture is paid | a capture with a fresh key | with a key of ten minutes |
| --- | --- | --- | --- |
| 3, as it is | yes | 0.6 ms | 0.6 ms |
| 3, with the look | **no** | 11.4 ms | 3.0 ms |
| 12, as it is | yes | 0.6 ms | 0.6 ms |
| 12, with the look | **yes** | 0.8 ms | 9.8 ms |

The simulated look is quicker than a real store's, whose median of 25 ms would be added to those waits.

**It lost.** A frozen machine sees just what a healthy one sees, so the wait falls on every tap-out, and not on a rare path. And it does not help a large cluster, whose leaders cannot all look for each capture without getting the fence throttled, which ends their leases.

**No look closes the case.** Say that n1 reads the store's clock for a capture, and all machines are frozen for an hour between that answer and the entry. n1 sees just what it would without the freeze, so it pays.
A look only moves the moment at which the freeze must fall. A capture that waits for one can also pass its hold's date meanwhile, with right clocks, and be refused though it came in time.

**A second reading refuted the last argument.** A look that begins after a capture has arrived proves that it came in time, so to pay it after a later freeze is right. The case stands by promise 16 alone: no look can be awaited while the store is away.

**The test** that shows the case is `known_bug_178_no_hold_is_captured_after_its_date_*`. The wait that mends [bug 1850](../bugs/1850-restarts-set-back-a-time-that-no-clock-shows.md#the-rest) does not help: it starts from a gap, and frozen clocks leave none.

# 2037. A silent zone put the store on every commit for a second

**Found by** independent testing at the peak, on `0765af22`. **Fixed in part.**

**How it showed.** A zone that was cut off, or truly lost power, made 0.6 to 0.9 seconds' worth of payments late in every shard. One whose processes were killed made 0.02. The drill's `reboot` was a kill, and so hid this.

**Cause.** Each shard loses a voter and a scribe at once, so each commit needs a mark. A silent voter was recorded as out only after a second, since a crew makes the shard wait for each of its members.

**Fix.** Beside scribes a crew has no such price, since an election by all three ignores it. So there a voter is out after 120 ms, the least silence that deposes a leader. A winner counts from the last that it heard as a follower, so its first mark records the crew.
The drill's `reboot` now stops the process, and kills it only when the machine returns.

**What is left.** Without scribes a second of silence is still needed. A shorter one would turn each stall into the first of two outages in turn.

At full size the scenario [now fails](../measurements/faults-at-full-size.md#with-a-silent-power-cut), since some writes wait 7 s. Those are [plain callers' own timeouts](../measurements/faults-at-full-size.md#whose-are-the-7-s) at three silent nodes in turn, which no node can shorten. It has no test but the scenario.

**Test.** `scribes::a_zone_that_falls_silent_*` failed without it. On a busy host the case that first showed it now makes 0.19, 0.23 and 0.42 seconds' worth late. So a silent zone still costs the time that it takes to notice.

**Cost.** Two more marks whenever a voter stalls for 120 ms while a scribe is late.

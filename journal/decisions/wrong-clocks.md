# Keys from a wrong date

**The problem.** With every clock a year ahead for two seconds, a rider and the reserve paid with keys of next year. Forgetting those
keys raised their floors by a year, so every fresh key looked forgotten. A payer that did not exist did the same to every account later
opened in its bucket. Status said that all was well. The simulator had missed it, because it skewed one node at a time and never a caller,
and never asked whether an account could still pay. Once it did both, 20 of its first 400 seeds ended with a frozen account.

Sending such keys to the archive keeps the answers right, but puts the object store on those accounts' commit path for a year.

## What cannot work

- *Lower the floor once the clocks are right.* The paid key is then above it, and pays again when its date comes. The model shows this.
- *Give each account a second floor, for keys that are in the future when they are forgotten.* If the fault outlasts the retry window, the
  keys are forgotten while everybody believes the wrong date. It would also cost 240 MB for 40 million accounts.
- *Keep such keys in memory.* A long fault at the rush has no bound.

So the ledger cannot know which dates are wrong, and has to keep them apart without knowing.

## Spans

Each bucket keeps spans that cover the dates of all ids that it has forgotten. An id may have been forgotten only if it is at or
below its payer's floor **and** inside a span. Both only grow, so whatever gap is closed, no key pays twice. The choice of gap decides only
who needs the archive.

We compared four rules in a throwaway program, on 100 random histories of each kind. The figure is how often the true present ended up inside a span.

| history of one bucket | close the shortest of 16 | close the oldest of 16 | close any shorter than all that is above it | keep the latest 4 of each class |
| --- | --- | --- | --- | --- |
| busy; a year ahead for 2 s | 0 | 0 | 0 | 0 |
| a payment a day; 5 minutes ahead | 100 | 0 | 0 | 0 |
| a payment a minute; a year ahead for an hour | 0 | 100 | 0 | 0 |
| a caller has sent 200 scattered old dates; a day ahead | 100 | 0 | 0 | 0 |
| an hour ahead, and then a year ahead | 0 | 0 | 100 | 0 |
| most spans at the end of any history | 16 | 16 | 6 | 27 |

The third rule rests on this: a gap that a clock jumped over holds the present only until that clock has run on for the gap's length.
But it takes a second jump for time that has passed. The fourth keeps the argument and drops that weakness. Each class is four times as long as
the one before, so four later gaps of one class are together longer than the gap that they close. One jump counts once, however long.
Only later gaps count, so old dates, which any caller may choose, have no say.

Gaps under 16 seconds are always closed. A busy bucket therefore has one span of 16 bytes, and none has over 69.
Updating the spans takes 5 to 9 ns for each id forgotten, on a loaded machine. The first version, "Keep keys from a wrong date apart, ..." (`7a365a1`), sorted every date and took 33 to 45.

**What is left.** [history.md](../../docs/concepts/clocks.md#wrong-clocks) lists when fresh keys still need the archive. The main case is when the wrong dates
really come, for as long as the fault lasted. With clocks two minutes ahead for 70 seconds, that is from 50 to 120 seconds after they are right.
Bounded memory cannot tell such a fresh key from a forgotten one. A caller that may pay, and scatters dates while most clocks are wrong, can also close the gap.

## The cluster's time

[Counting time](counting-time.md) has replaced the mechanism of this section. Its scripts still hold.

A node went by the median of the clocks that it heard, and admitted keys up to the *latest* median of the last ten minutes, in case most clocks
had been set back. That had three faults, each now a script in `crates/sim/scripts/clocks` that failed first.

| fault | now |
| --- | --- |
| A step forward was believed at once, and its undoing doubted for ten minutes. | A step either way is trusted only after ten minutes. Keys are admitted up to the later of the median and the trusted time. |
| A node's own clock at its start counted as a median. | No time is trusted until a majority's median has held still for 3 seconds. |
| Of two clocks, the later one won. | The one nearer to the trusted time wins. |

Two cases still admit early keys, because the node cannot tell them from clocks that were set back, and refusing every fresh key is worse.
A node that starts and hears one other clock, which disagrees, admits keys by the later until it hears a third. And if most clocks were
ahead from the start, or for over ten minutes, their date is admitted for ten minutes after they are corrected. Spans make both cheap.

A key that had paid was also refused as `id_in_future` once the clocks were right. Now only a new key is.

### A restart near a step

The [independent check](../verification/independent-check-round-2.md#defects) restarted a node 3 seconds before every clock went a day behind. That node
trusted no time yet, so it came to trust the wrong one, and its shards refused rightly dated keys. A node that started during the step would have done the same.

| option | verdict |
| --- | --- |
| Stop refusing keys from the future, since spans keep them apart. | Any caller could then scatter future dates and close the gap that holds the present, with no clock fault at all. |
| Trust the first median at once. | It does nothing for a start during the step, and brings back the second fault above. |
| Keep the trusted time on disk. | The monotonic clock does not survive a reboot, and a new node has no disk. |
| Send the trusted time in every packet, and let a starting node take the median of its peers'. | Chosen. It needs no new timer or threshold, and adds 7 bytes to a packet. |

The node still waits for 3 steady seconds before it trusts what it inherits, so that one delayed packet cannot fix its time for ten minutes. Meanwhile it admits keys
up to its peers' trusted time. It counts the ten minutes of a step from its own start, so it can follow a lasting step up to ten minutes after its peers.
If no peer has a trusted time, nothing can tell that the clocks have stepped: that is [a known limit](../../docs/reference/known-issues.md).
The script `clocks/restart-around-a-step-back` fails without the fix. The check's own reproduction (seed 26, unchanged, load average about 65) had 1,011 undocumented errors
and broke promises 7, 8 and 11 before the fix, and broke nothing after it.

Since then the time has become an interval, and is logged: see bugs [6](../bugs/06-holds-expire-early.md) and [33](../bugs/33-power-cut-with-clocks-behind.md). Its latest end goes back only on the answers to a question: see [bug 77](../bugs/77-entries-dated-a-second-early.md).

## What else takes a date

| what | under a wrong clock |
| --- | --- |
| Forgetting | Archived records go early, or at most one retry window late. A retry then asks the archive. |
| The archive's indexes | A file with keys from both sides of a jump covers all dates between, so a look-up of those dates costs one more descent for each such file. |
| Times of entries | They stay wrong. Nothing is ordered by them. |
| Tokens, policies and node records | None expires or is ordered by the wall clock. |

## Evidence

`ledger::store::dates::model` searches every order of applying and forgetting nine ids of two payers, and every combination of seven earlier
payments, six skews either way, and eight payments during the fault. The simulator passed seeds 0 to 12,000, in which about 12,000 keys
were paid before their date, and then sent again on it. The planted bugs are under "Wrong clocks" in `planted-bugs.toml`.

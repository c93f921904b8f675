# 1734. A quiet node among 256 sends over a quarter more than one among 32

**Found by** a long simulation. **Open.** It costs only traffic.

| each second | among 32 | among 256 |
| --- | --- | --- |
| turns | 389 | 382 |
| packets | 261 | 251 |
| bytes, with headers | 59,779 | 75,241 |
| of those, logs on their way to be shipped | 9,697 | 22,130 |

The limit is 74,723. The shipped log is four fifths of the growth. Which change took it over the limit was not traced.

**Test.** `known_bug_1734_*`. It misses by 0.7%, so it may pass by chance. Compare the logs' bytes before calling that a fix.

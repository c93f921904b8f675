# The rules on a payment, through every interface

`bench/rules/run`: three nodes with TLS and two shards, data in memory, a release build without LTO, on 8 cores of a busy machine.
Each figure is the median of microseconds for one payment, until it is settled: of 40 lone calls, or of 3 rounds of 1,000 at once.
The kinds alternate. Rows come from three runs, so compare along a row. A library's time includes its driver's JSON.

| interface | at once | plain | `if_sequence` | `up_to` | a first cap | a 16th cap | close | whole refund | partial refund | partial, of one sale |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Rust | 1 | 1,778 | 2,246 | 1,694 | 1,948 | 2,031 | 2,379 | 3,456 | 4,028 | 5,002 |
| | 1,000 | 18 | 21 | 19 | 26 | 33 | 18 | 29 | 36 | 28 |
| HTTPS | 1 | 2,769 | 2,997 | 2,598 | 2,630 | 2,920 | 3,789 | 3,720 | 6,175 | 5,938 |
| | 1,000 | 22 | 26 | 19 | 30 | 38 | 3,933, one by one | 36 | 39 | 29 |
| Python, threads | 1 | 4,099 | 4,098 | 3,815 | 3,927 | 4,180 | 5,429 | 6,405 | 4,588 | 6,243 |
| | 1,000, on 32 threads | 779 | 718 | 660 | 743 | 773 | 1,429 | 866 | 802 | 794 |
| asyncio | 1 | 3,772 | 4,248 | 3,963 | 4,165 | 4,628 | 5,348 | 6,674 | 6,740 | 5,021 |
| | 1,000 | 62 | 71 | 75 | 72 | 74 | 368 | 84 | 76 | 70 |
| Node.js | 1 | 2,415 | 3,462 | 2,662 | 3,345 | 3,544 | 4,581 | 4,769 | 5,991 | 5,027 |
| | 1,000 | 38 | 36 | 31 | 42 | 51 | 818 | 44 | 49 | 41 |
| command line | 1 | 85,002 | 81,370 | 82,628 | 87,238 | 83,865 | 81,724 | 86,954 | 79,870 | 83,767 |

## The gaps

1. **Of 1,000 closings at once from Node.js, 993 had no answer in 30 s.** So had 1,000 reads of 1,000, in 10 s. Each call opened a TLS connection of its own, and 200 took 1.7 s.
   The rows above are with a pool of connections that shares one TLS context, where the 1,000 take 0.8 s.
2. **HTTP has no batch of closings,** so many cost asyncio 6 times what transfers do, and Node.js 22 times. That is still over 1,000 a second. The Rust library batches them.
3. **A command takes 70 to 85 ms over TLS, whatever it does,** against 7 ms for one that connects to nothing. The top of its profile is the zeroing of pages, and aws-lc's gathering of entropy from CPU jitter.

## Payments that only the archive has

With a retry window of 300 ms, and after a pause of 15 s, over HTTPS, in one run:

| | ms |
| --- | --- |
| 1,000 retries, plain and with a cap | 49 and 43 |
| one refund, whole and partial | 6.1 and 6.8 |
| a payment's 901st partial refund | 13 |
| 1,000 refunds of as many payments, whole and partial | 44 and 52 |
| 1,000 partial refunds of one payment | 47 |

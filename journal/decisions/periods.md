# Statements between two times, and an archive filed by day

**The problem.** "What did this rider pay on 3 March?" meant paging back from today, one read for each later entry. An analyst's query for one day opened every file's footer.

Two things make it harder than a binary search. An entry's time can go backwards, because [clocks can be wrong](wrong-clocks.md). And the catalogue finds the *bucket's*
files of a time, of which there are 8,640 a day, while a rider is in four of them.

## Time that goes backwards

| option | verdict |
| --- | --- |
| Never let an account's or a bucket's time fall. | One jump of a year ahead would then date a whole year's entries at the same instant. |
| Stop at the first entry before `since`. | After a clock has been behind, earlier entries of the period are silently left out. It is now the planted bug `statement-ends-at-an-earlier-time`. |
| Give each link of the catalogue the earliest and latest time under it. | Chosen. It assumes no order, and a jump costs one more path down the tree. |

So a statement has exactly the entries that show a time in its period. The ledger cannot know the true time of the others.

## Finding the account's files

| option | verdict |
| --- | --- |
| A skip list along the account's chain. | A logarithmic search needs a logarithmic number of links on each of 40 million accounts. With only one more link, it takes about the square root of the account's files. |
| A table of every account's link, written now and then. | It is either many times the size of the history, or so rare that a shop walks hundreds of files from it. |
| Each fork lists the accounts with entries under it. | Chosen. An account already keeps the position of its newest entry, so the list needs no new state, only a pass over the bucket. |

The lists are Bloom filters, stored apart from the forks, so that a look-up of an old key never fetches one. Once the search has the period's newest entry, the account's chain gives the rest at
one read each. When the chain leaves the period, the search runs again for anything earlier, and usually finds nothing.

Two first tries lost to `a_transfer_takes_at_most_100_bytes`, which had almost no room left. Neither passed that test, so neither was committed.

| design | bytes a transfer | most reads for a page of 20, among 20,000 files |
| --- | --- | --- |
| Each row stores its position, so that a search can go on from any row; every fork has a list | 106.8 | 57 |
| No position: the search first finds the link to the row's file | 101.2 | 66 |
| **And no list for the lowest forks** | **99.9** | **121** |

We had guessed that a position would take a byte or two. Sorted by account, neighbouring rows are in different buckets, so it took nearly three on each row. Level 3 of zstd, or shorter matches, won back only 0.2.
Leaving out the lowest lists also makes the pass over a bucket's accounts come once in 64 files, not once in 8.

**That test does not count the lists that remain**, because it writes one ordinary file. Each costs 1.25 bytes for each account in it. For riders who pay a few times a day, we estimate 3 bytes a transfer over
all levels, so ids that are all random UUIDs can now take about 103. The reads are from `a_page_of_any_period_takes_few_reads_however_the_rider_rode`, which tries five habits. Paging back from today took up to 20,000.

**Measured** with `cargo run --release -p archive --example statements 40000000`, before and after, side by side on a busy machine. It has a million accounts with small ids, and 153 files.

| | before (`8502294`) | after (`982cbfc`) |
| --- | --- | --- |
| a rider's page of a period, a tenth of the ledger's age: most reads, median wait | | 33, 6 ms |
| a busy till's page of that period | | 15, 0.04 ms |
| a key of any age: most reads, mean wait | 3, 1.0 ms | 3, 0.7 ms |
| a key that was never used | 3, 0.4 ms | 3, 0.4 ms |
| archived bytes a transfer | 50 | 51 |
| ns on the shard's thread to pay, collect, mark and forget a transfer | 2,459, 385, 569, 600 | 2,462, 400, 595, 615 |

## Files by day

Putting the time of writing in a file's name would be wrong for the rows around midnight, for hours of rows after an outage of the store, and for any wrong clock. An analyst would get most of a day, and no error.
So a file takes records of one day only, and stops in each bucket at the first record of another. The next file starts at once, at the first bucket that was left behind. Starting from the
lowest bucket again would let today's records starve yesterday's for ever.

The day is the top 16 bits of the file's id, so links and accounts hold nothing more. That leaves 48 random bits. With a thousand shards, two files would draw the same name about once a week; the store
refuses the second, and its leader draws again.

## Evidence

Half of the simulator's statements have a period, and after each run six periods are read to their end. Each page must equal the archive's entries of that period. The planted bugs are
`link-takes-times-to-rise`, `statement-ends-at-an-earlier-time`, `fork-misses-an-active-account`, `seek-takes-an-older-entry`, `seek-skips-its-own-file` and `file-of-two-days`.

## Statements, as tuned in `7e23de0a`

`GET /v1/accounts/1001/entries?limit=20`, `Client::statement` and `pennyrail statement 1001` give an account's entries,
newest first, starting with the very latest. Pass `next` as `cursor` for the older ones, until it is null. A cursor names
no shard and never expires, though a restore refuses one that leads to entries which it lost. A page of 20 takes 21 reads of the archive at most, and a few more to find where to start: one
more each time the ledger's age grows eightfold, so 8 in its tenth year. A page of over 63 entries can be short and still have a `next`, but
no page is empty while entries remain.

### Between two times

`?since=2027-01-05T00:00:00Z&until=2027-01-06T00:00:00Z`, `Client::statement_in` and `pennyrail statement 1001 --since ... --until ...` give
exactly the entries whose `time` is at or after `since` and before `until`. The times are RFC 3339, with any offset, and either may be left out.
Send the same times with each `cursor`. Any page may be short, and the last may be empty: only a null `next` says that there are no more.

The cost does not depend on how many entries came after the period, or on how long the account was idle. To find where a page starts takes a search of the
catalogue, eight reads at a time, and so does learning that no entry is left. Each entry takes one read at most. Among 20,000 files, the costliest
page of 20 that we found took 121 reads. The bound for a search is about 200, and 24 more each time the ledger's age grows eightfold.
A very busy account's entries that are not archived yet are passed over 4,096 at a time, with one request to its shard for each such step.

An entry's `time` is what the cluster's clocks said, and clocks can be wrong. An entry is always found at the `time` that it shows,
and entries are always in the order of their sequence numbers. So after a clock has jumped, a period can have a gap in its sequence numbers,
and each jump across the period costs one more search of the catalogue.

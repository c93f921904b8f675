# 2147. `backups lost` holds all history since the backup in memory

**Found by** independent testing of the operator's tools, on `0765af22`. **Fixed.**

For 1.5 million payments the command peaked at 1.1 GiB, and under a limit of 1 GiB it printed no row. It now replays the shipped log too, and needs about twice as much.
It kept every file, gathered all records to order them, and buffered the whole CSV.

**Fix.** It reads each file twice. The first reading finds the openings, the ends of holds, the last versions, and each file's earliest time. The second takes the files in that order, and prints whatever no later file can precede. A credit waits for its debit, and its account's later records wait behind it.

To cut the stream only where no payment spans the cut would be simpler, but between two shards whose clocks differ there is no such place.

**Test.** `lost_payments_are_put_in_order_with_memory_that_does_not_grow_with_their_number`.

**Cost.** Twice the reads. A failure can now come after some rows. Memory still holds the backup, the shipped log's shards, and each opening and hold, and grows from a lost file on.

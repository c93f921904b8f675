# 2147. `backups lost` holds all history since the backup in memory

**Found by** independent testing of the operator's tools, on `0765af22`. **Open.** No fix has been tried, and the project has no test of it.

For 1.5 million payments the command peaked at 1.1 GiB, and under a limit of 1 GiB it printed no row. It now replays the shipped log too, and needs about twice as much.
It keeps every file, gathers all records to order them, and buffers the whole CSV. A fix would merge the files as a stream.

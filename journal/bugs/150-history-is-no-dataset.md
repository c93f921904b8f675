# 150. Readers of Parquet refused `history/`

**Found by** a review of `7ef9068b`.

**How it showed.** On S3, `init` left an object in `history/probes/`, and so did any node after a failed write. pyarrow, pandas and Polars then refused the folder. In a folder, so did the temporary name of a file that was being written.

| a file with contents, under `history/` | pyarrow 27, pandas 3.1 | Polars 2.2 |
| --- | --- | --- |
| `probes/ID`, or `date=DAY/ID.parquet#1` | fails | fails |
| `_probes/ID`, or `date=DAY/.ID.parquet#1` | reads | fails |

**Fix.** Probes with contents go to `probes/`. A node deletes the old ones each time that it starts, so the last node of a rolling upgrade clears up after the others. In a folder, a file of history is staged at the archive's root.

**A wrong guess.** At first no probe touched `history/`. `an_archive_that_can_be_read_but_not_written_is_down_until_it_can` then failed, since that folder alone may be unwritable.
So a probe also leaves `history/probes/_ID`. pyarrow passes over it for its underscore, Polars because it is empty, and DuckDB for its extension.

**Tests.** `crates/archive/tests/stores/dataset.rs`, and `an_analyst_reads_the_folder_of_history_as_one_dataset_though_it_has_been_probed` with the real readers.

**What remains.** A temporary file that a crash of `7ef9068b` left in a day's folder stays, since only a listing of all history would find it. If `history/` is a file system of its own, files are staged in it.

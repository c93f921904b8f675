# 113. A gateway's 404 was taken for the bucket's "no such object"

**Found by** a tester of the clients and connectors, on real processes.

**How it showed.** A gateway in front of the S3 server answered one request in ten with its own 404, during the restore of a ledger that had been restored before. The restore succeeded with only its parent in `ancestors`,
so the oldest archive's statements and keys got 503 until somebody edited that list (G22). Nothing was erased or paid twice.

**Cause.** Any 404 counted as absence. [Bug 86](86-an-unmount-swallows-history.md) had closed the same hole for folders only.

**Fix.** A 404 counts only if its body has S3's code for a missing key or bucket. Any other counts only if a listing of its folder succeeds and lacks the object. Otherwise it is a failure, which is tried again or reported. A `HEAD` has no body, so its 404 is confirmed with a `GET`.

**Test.** `only_the_stores_own_404_means_that_an_archive_has_no_ancestors`, in `crates/archive/tests/stores`, fails without the fix. `a_bare_404_counts_only_if_a_listing_agrees` covers the listing.

**The first fix caused a bug.** It took no 404 without those codes, so a server that leaves them out could no longer hold an archive. The case that first showed [bug 22](22-backups-are-starved.md) has such a server, and failed before it began. With the listing it passes again.
A tester then found that a listing of a busy day's whole folder outlasts a read, so that a restored ledger's statements got 503. It now takes one page, from just before the object: `a_bare_404_takes_one_page_of_a_listing`.
The tester's case passes once its scripted store is made to honour `start-after`, as S3 does. A store that has neither that nor error codes is still listed from the start of the folder, and that case still failed there. So the listing's prefix is now the object's whole name: `a_bare_404_takes_one_page_at_a_store_that_ignores_where_to_start`.

**Cost.** One more request for the size of a file that is not there. At a server that leaves those codes out of its 404, every missing object costs a page of a listing.

**What was tried to break it.** Another tester reran the first case, in which 49 restores all kept both ancestors. Founding, two replacements, old keys and statements worked on three S3 servers: moto, s3s-fs and ministack.
With 15% of a gateway's answers 404 under load, and 4% during three replacements, balances and ancestors stayed right, though old keys were then very slow.

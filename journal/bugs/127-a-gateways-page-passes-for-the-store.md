# 127. A gateway's redirect or page was taken for the bucket's answer

**Found by** a tester of the clients and connectors, on real processes.

**How it showed.** A gateway in front of the S3 server sent some requests on to its maintenance page. Status said "All is well" after both of these.

- With a 303 for one request in five, 7 and 8 of 91 confirmed payments were in no file of the bucket, and their shard had forgotten them (G14, G15). Balances stayed right.
- With a 302 for half of the requests, a shard on old copies of all its folders read the list of marks as empty, and **spent a balance twice** (G24).

**Cause.** The S3 client follows redirects, and a 303 turns a `PUT` into a `GET`. It takes any 2xx with an `ETag` for a stored write, and any well-formed page for an empty list.
[Bug 113](113-a-gateways-404-hides-an-ancestor.md) had closed that hole for a 404 only.

**Fix.** `crates/archive/src/gateway.rs` judges every answer before the S3 client sees it. Each of these is a failure, which is tried again or reported:

- any answer that comes from another address than was asked;
- a success of a write that has a body, or of a listing or a deletion that is not S3's document;
- an object that has no `ETag`, or is HTML.

Files and backups have checksums. The two objects that have none and are kept once read, `ancestors` in a restore and `inherited-days`, must now have the form of their lists.

**Tests.** In `crates/archive/tests/stores/gateways.rs`: `a_write_is_not_stored_by_a_redirect_or_a_page`, `a_page_is_not_an_empty_list_of_marks` and `a_page_is_not_an_object`. All three fail without the fix.
In the first cases, none of 96 payments was now missing, and the old folders served in none of 8 starts.

**Cost.** A store that answers with redirects, as one does that hands downloads to a cache, can no longer hold an archive. A restore refuses a list of `ancestors` in which somebody has written a relative path.
Opening a bucket builds the S3 client twice, since credentials come from services that do not speak S3.

**A gateway that answers a write with an empty 200 and an `ETag`** still lost history. The store must now give each new object's size before the write counts: `a_write_that_only_a_gateway_has_acknowledged_is_not_stored`.
That costs a `HEAD` for each write, or a listing for an empty object, such as a mark. The first attempt read back the last KiB, which cost more and stopped all archiving on the test's store that has no ranges.

**What no check can see.** A gateway that gives back what it has not stored, or answers a listing with S3's own document, is a store that lies.

**What was tried to break it.** Under redirects, pages and a mix of seven kinds of answer, another tester missed none of 373 payments, and old folders served in none of 38 starts. Three S3 servers still worked, as did
TLS, a proxy, and imitations of the services that give credentials. That tester found these, which are mended. Each has a test that fails without its mend, and the scripts for the first two now pass.

| fault | mend |
| --- | --- |
| The fix refused the session of a directory bucket, as imitated locally, so such an archive could not be reached. | That document is known too: `a_directory_buckets_session_is_not_taken_for_a_page`. |
| A restore still lost its oldest ancestor to a blank page, or to a web site's 404 that mentions `NoSuchKey`. | An empty object is confirmed by a listing, and the code must be in S3's element: `neither_a_blank_page_nor_a_web_sites_404_hides_the_ancestors`. |
| By reading, a page in place of the owner's id passed for an archive that has been deleted. It has no script. | It is an error of its own: `a_page_in_place_of_the_owner_does_not_show_that_there_is_no_archive`. |

A third tester read those mends and reran their cases, in which 112 restores kept both ancestors.

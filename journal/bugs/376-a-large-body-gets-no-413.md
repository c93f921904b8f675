# 376. A large body gets a broken connection, and no 413

**Found by** independent testing of tokens, rotation and TLS, on `158f405f`.

**How it showed.** Python sent a batch of 4 MB, and got `SSLEOFError` in 28 of 30 tries. A node also invited a body of 100 MB with `100 Continue`.

**Cause.** A node closed once it had dropped 1 MiB, and many callers read nothing until they have sent all. It never looked at `Content-Length`.

**Fix.** A stated length beyond the limit is refused at once. After a 413 to a valid token, the node drops up to 128 MiB, for as long as a body may take.

**Cost.** The token pays one request for each 16 KiB that is dropped. A caller that sends still more without reading gets a broken connection, as before.

**Tests.** `a_large_body_gets_its_413_whether_it_is_sent_whole_or_only_announced`. The case that first showed it was run again.

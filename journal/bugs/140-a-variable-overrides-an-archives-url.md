# 140. A variable overrode the host in an archive's URL

**How it showed.** With `AWS_ENDPOINT_URL_S3` set for one server, `backups prune --from http://OTHER/bucket/ledger` deleted the first server's backups.

**Cause.** Every `AWS_*` variable was handed to the S3 client, and the URL's host was then set as the general endpoint, which the one for S3 outranks.
Reading how that client builds a URL showed three more ways. `AWS_VIRTUAL_HOSTED_STYLE_REQUEST` dropped the bucket, so the prefix was taken for one. `AWS_PROXY_URL` and `HTTP_PROXY` sent requests to another host.
`AWS_S3_EXPRESS` asked Amazon for credentials. Apart from S3, `up --archive` was ignored on a folder that already held a cluster.

**Fix.** A URL with a host overrides every setting that takes part in a request's address or route. `s3://` names no host, so variables may supply one, and a proxy; a combination that would drop its bucket is refused.
`up` refuses an archive that is not its cluster's. The `PENNYRAIL_*` variables already gave way to their options.

**Not chosen.** A list of allowed variables would have dropped settings that operators rely on, such as encryption and roles. Keeping proxies for `https://` is safe, as TLS checks the host, but makes two rules of one.

**Cost.** A store behind a proxy must be named as `s3://BUCKET/PREFIX`, with its host in `AWS_ENDPOINT_URL`.

**Tests.** `crates/pennyrail/tests/clients/places.rs`.

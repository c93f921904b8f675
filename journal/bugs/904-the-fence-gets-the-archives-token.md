# 904. The fence's server was sent the archive's session token

**Found by** ordinary use of `7e23de0a`. The server refused it, and the error advised `--old-place-gone`.

**Cause.** `PENNYRAIL_FENCE_AWS_*` replaced `AWS_*` one variable at a time. Reading that showed three more of the kind: the archive's keys of encryption went along too, its `AWS_ENDPOINT_URL_S3` outranked the fence's `AWS_ENDPOINT_URL` and so got the fence's keys, and without `PENNYRAIL_FENCE` the fence's own keys were passed over.

**Fix.** Variables that work together are replaced together, in `crates/archive/src/variables.rs`. `init` and a move refuse own keys that name no place. A refusal of keys no longer gets that advice. A fence without keys of its own still uses `AWS_*`.

**Tests.** `crates/archive/tests/stores/credentials.rs`.

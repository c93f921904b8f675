# 147. What people typed or saved was misread, or refused with no cause

**Cause.** Each option and file was handed to a library's parser where it was declared, and got that parser's habits.

| input | was | is |
| --- | --- | --- |
| `--backup-every 5M` | five months | refused, in every option that takes a time |
| `--memory 8192` | 8,192 bytes | refused. A bare number of 128 MiB or more is bytes, as Kubernetes passes it |
| `--join "A, B"`, `--hosts "A, B"`, `--machine` with a carriage return | a name with the space in it | trimmed |
| `--hosts a.test:7101` | a certificate for no host | refused |
| `--archive s3:/bucket`, `minio:9000/bucket`, an unexpanded `~` | a local folder of that name | refused |
| `key --created` with an offset | "invalid" | the same key as in UTC |
| `key --order` with a carriage return | another key, which pays again | refused, since trimming would change the keys of those who had used it |
| two authorities in `ca.pem`, or a chain in `node.pem` | only the first | all |
| a byte order mark in a secret, a token, a certificate or a body | another secret, or "no items found" | ignored |
| a compressed or UTF-16 body | "send a JSON object" | refused by name |
| a second `init` | blamed the archive, and claimed a new one | says that the folder is used, and writes nothing |
| a UUIDv4 as a key | told to send the same key | told when to take a new one |
| `reserve:EUR` over HTTP | 400 | the reserve |
| an id of 20 digits | answered as a UUID | the same, and documented: the ledger stores the number, not its spelling |

**Fix.** Options are read in `pennyrail::typed`, files in `access::read_text`, and bodies and times in `http::parse`.

**Left.** `--memory` of 128 GiB or more, counted in KiB without a unit, is taken for bytes. `8G` is 8 × 10^9, which is 7% less than systemd means by it.

**Tests.** `crates/pennyrail/tests/clients/input.rs`, those in `typed.rs`, and the last three of `crates/access/tests/tls.rs`.

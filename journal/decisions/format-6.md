# Format 6: records that can grow, and one command that pays

## The problem

Postcard writes no names or tags, so until format 5 a struct could never change. New facts hid in old values: a request id that
begins with `0xf0f0`, a lease that nobody had asked for, the number of replicas inside the policy's version. And each new way to pay
took a new command. There were five (`Pay`, `PayWith`, `PayAs`, `Fund`, `OpenTimedHold`), and the leader restated its rule of admission for
bundles and again after a check of the clocks. One of those copies lacked a condition, which was
[bug 924](../bugs/924-a-fee-is-taken-for-a-timed-hold.md).

Format 4 also had two ways left for a reverted leader to fork its log (bugs 614 and 617), which only the chain of digests in format 5 closes.

## Format 4 is only read

This build serves formats 5 and 6. A folder of format 4 or earlier is raised to 5 as its node starts, as before. Twenty comparisons with
format 5 went, with their old branches, and so did the disguise of `Paused` as `Crowded`. The price is one step: a cluster that still
writes format 4 must run `pennyrail upgrade` on `7e23de0a` before a rolling upgrade, or else be stopped as a whole.

## Records that can gain a field

These options were weighed on paper. Only the last was built.

| option | why not |
| --- | --- |
| Protobuf or CBOR for new records | A second encoding beside postcard, which the test of the schema cannot trace. Both pass over unknown fields, and a replica that ignores a field of a command diverges in silence. |
| A length, and zeros after the end | Each record is encoded twice or into a scratch buffer, and every default must be all zeros. |
| A count of the fields | A record with a late field set pays for all the earlier ones. |
| **A bit for each field that is not its default** | Chosen: `types::extensible!`. |

A record of defaults takes one byte. A new field changes no bytes until it is used, so the code that writes it needs one test of the format,
where it sets the field, and the reader needs none. An unknown bit is refused. There are 16 bits, and the last field can be another record.

## One command that pays

`Command::Pay(Payment)` is the only one in memory. `command_codec` reads all five old rows into it, and writes the shortest row that holds a
payment. So the bytes do not depend on the format, and a plain payment still takes 31 of them. The table's macro is the one that `wire` already had.

A wrong guess: the first `Payment` kept `absence` beside the boxed details, which took a command from 72 bytes to 80. Two tests of its
size caught that (`369edc98`). A proof of absence is rare, so it moved into the box.

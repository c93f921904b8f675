# Bug 20: frames that hang a node, or fill its memory

**Found by** the review of `c61c1d0`.

## How it showed

With any token, 150 frames of 1 MiB that ended together held each node's event loop for 9 s. Each had twelve small requests, and a node's `Deliver` with 148,000 terms.
With a `pay` token, 220 payments of 349,000 fees each took a node from 28 MiB to 2.2 GiB.

## The cause

A frame was decoded whole, as any operation and with lists of any length, before its token was asked. A pass counted reads and requests, and not bytes.
A token paid only for the refused share of a frame's requests, so small allowed ones hid a large one, and an allowed one cost 1 at any size.

## The fix

`wire::RequestDecoder` takes one request at a time from a window of 4 KiB. That bounds every list and string, in the operations that exist and in any that is added. It reads the operation's number first, and refuses a node's unread.
A connection keeps bytes and not decoded requests, so the limit on buffers counts all that it holds. A connection decodes 64 KiB in a pass, and a pass 256 KiB. Each request is charged for its own bytes: to the rate if it is allowed, and as refusals if not.
A frame that closes its connection is charged too.

The first charge was 1 for each 256 bytes. A flood of payments with 1,300 fees then still took 23% of a core in a debug build, so bytes beyond the longest valid payment now cost 1 for each 8.

## The tests

- `fairness::long_requests_are_not_free_whether_allowed_or_hidden_among_allowed_ones` and `fairness::frames_that_end_together_take_little_more_memory_than_their_bytes`, on processes.
- The unit tests of `crates/wire/src/frame.rs`. The fuzzer's `frames` target compares the two decoders, and its seeds have the most expensive form of each request.

The first cases now give a longest gap of 0.1 s, and a peak of 317 MiB, of which 220 are the frames themselves. [Bug 21](21-statements-stop-a-shard.md) has what each other request costs.

## What it costs

No format changes. A node's operation from a client is still answered `Forbidden`, but its connection now closes, since the rest of the frame cannot be found. In a frame of over 64 KiB or 4,096 requests,
valid requests may be carried out before a malformed one is reached. Each request stands alone, and the error never said anything of the others.

## What was tried to break it

A second reader sent valid frames over TLS, one behind another, with 4,096, 4,097, 8,192, 12,000 and 120,000 requests each, some in pieces of 977 bytes. Every request was answered, so no backlog is left waiting for more bytes.
By reading, HTTP and the library check a payment's terms and a token's grant before they send them, so no caller can make a node's shared connection close with a long request.

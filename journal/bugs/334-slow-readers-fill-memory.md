# 334. Slow readers of HTTP answers fill a node's memory

**Found by** independent testing of tokens, rotation and TLS, on `158f405f`.

**How it showed.** One token read pages of 1.8 MB slowly on 990 connections, and a node with `--memory 512MiB` held 1,870 MiB. 7,400 unfinished TLS hellos took 530 MiB.

**Cause.** Only the binary port counted its buffers, and only once a connection had shown a token.

**Fix.** Every connection counts its unsent bytes, and its unfinished frames, heads and TLS records, in one place. A buffer counts whole until its last byte has left, or reading all but the end would hide it. Connections with no token have one share among them.

**Cost.** A token that leaves over 227 MiB unread loses connections in the middle of their answers.

**Tests.** `one_tokens_unread_answers_keep_to_its_share_of_memory`. No test has the hellos. The case that first showed it was run again.

# 155. The TypeScript client took a request that had arrived for one that was never sent

**Found by** [the attempt to break](../verification/format-4-input.md) the rewritten sockets. Release 0.1.0 has the same rule.

**How it showed.** A request to release a hold reached a server, whose acknowledgement was lost. A firewall then rejected the retransmissions, and Linux ended the open connection with `ECONNREFUSED`.
The client gave the next server's `hold_not_found` as final, though the first request could still take effect. A freeze's refusal goes by the same flag. A payment's outcome does not.

The attempt must outlast TCP's retransmissions. That took 7 s with `tcp_retries2` at 3, and takes about 15 minutes by default.

**Cause.** The client went by the error's code, which does not say whether the connection was ever open.

**Fix.** It goes by the system call that failed, which must be the look-up or the connect, for every address.

**Test.** "a refused connection counts as unsent only if it was never open", in `clients/typescript/tests/connections.mjs`.

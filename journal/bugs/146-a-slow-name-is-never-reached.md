# 146. A host whose name was slow to resolve, or had a silent address, was never reached

**How it showed.** With the first of two name servers down, each look-up takes 5 s. The library gave the look-up and the connection 2 s together, so neither the command line nor a restarted node's HTTP server ever connected.

**Cause.** Each attempt began from nothing, under one timeout, so whatever outlasted that timeout did so every time.

| dialler | a slow name | a silent first address |
| --- | --- | --- |
| the library | never | never |
| Python | never | never |
| TypeScript | never. We guessed that `fetch` would keep the connection of an aborted attempt, and a run showed otherwise | reached |
| the archive | never, from 5 s | reached: it divides its timeout among the addresses |
| links between nodes | reached | never, if the name server rotated the addresses in step with the dials; and tried first after every idle close |

The right column of the library and of the archive comes from reading the code.

**Fix.** The crate `dial`, `_dial.py` and `connections.ts`. A look-up has no timeout of ours, and is shared by all who want the name. Its answer is reused for twice as long as it took.
Addresses, and the seeds of `Client::connect`, are raced 250 ms apart. A link sorts a name's addresses, and moves on only from one that did not reach the node.
The command line's default timeout grows with the time that it took to connect, as the leaders' names are still to be looked up.

**Not chosen.** A longer timeout would slow every failover, and search domains can multiply the 5 s. A fixed lifetime for answers, or dialling the last known address,
would send calls to an address that has passed to another node, and delay finding a node that has moved even when the name server is well.

**Left.** While names are slow, a library call that needs a new connection may end as unknown, and its retry succeeds. The drill's load generator dials only the lowest address of a name.

**Tests.** `crates/pennyrail/tests/clients/dialling.rs`, `clients/python/tests/connections.py`, those in `crates/dial`, and `a_names_live_address_is_found_though_they_rotate_and_is_dialled_first_from_then_on`.

## What status said

Status took its own failure to reach a node for that node's death, and no answer at all for "not joined". The probes called every silence "too busy".

Status and the list of nodes now ask two other nodes to pass a silent node's status on, preferring those that share a shard with it and so have a connection. Such a node gets the warning `node_out_of_reach`, and its shards are judged as they are.
A new connection shows whether the name, the address or the certificate is at fault, and the probes say that too. The code is in `crates/client/src/contact.rs`. A node that really is dead makes status take 0.4 s longer.

The tests are `a_node_that_only_the_viewer_cannot_reach_is_not_called_dead` and `a_new_connection_tells_a_foreign_certificate_from_a_stopped_node`.

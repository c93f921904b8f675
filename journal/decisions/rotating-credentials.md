# Changing the authority and the nodes' secret with no outage

## The problem

A trial as a new user found that a new authority or secret meant stopping every node. So a leaked `node/` folder cost an outage.

## What depends on the secret

| use | during a change |
| --- | --- |
| a node's greeting on a link | accepted under either secret |
| the token of a node's HTTP server, relay and probes, and of `trust` and `salvage` | the same |
| the key of the digest in a `TokensVersion`, which every packet carries | computed under both |
| tokens, cursors, backups, the fence, data folders | none: tokens are plain hashes, and the tables' hash keys are random for each run |

The digest is easy to miss. A node enrols only once it has had the version that a quorum shows. The first node to show the new secret
would link to the others, match none of their versions, and never take a token.

## Options

None but the last was built.

| option | why not |
| --- | --- |
| Reload on a signal | Every holder of a secret or a TLS configuration would need a way to swap it, and every connection a note of what let it in. A restart does both, and is already free of failed payments. |
| Keep the secret in the replicated state | It would travel over links that the old secret opens, and be stored in folders and backups. |
| Keep the digest's first key for ever, in a file | It needs no change to `node`. But whoever had the old secret and an admin's token could still give two sets of tokens one version. |
| Two lines in `secret` | Runbooks say `PENNYRAIL_TOKEN=$(cat node/secret)`. |
| Cross-sign the new authority, so that clients need no bundle | Existing authorities have a path length of 0. |
| **Three rounds of restarts, a second file, and a command that checks each round** | Chosen. It changes no format, and adds no timer and nothing to a payment. |

## Details that matter

- The last round empties `other-secret`. Had it deleted the file, `cp -r` would have left the old secret in force on every node.
- A node that misses the last round works perfectly, and still accepts the old secret. Only a check finds it, which is why there is a fourth step.
- The hosts are read from the old certificate. Asking for them again would shut HTTPS callers out when one was forgotten.

## Figures

The test follows the guide on three nodes and four shards, in the test profile on two cores, through nine restarts. In one run the library
made 534 payments, the slowest in 57 ms, and curl 143, the slowest in 199 ms with its own start. None failed.

## Limits

The check is a caller's view. It sees which certificate a node shows and which secrets it accepts, but not which secret it shows, so it passes
a node that was given only the certificates of `switch`. `finish` tries the old secret, and not the old certificate, which is of no use for getting in without a secret.

The secret now changes one round after the certificate, in a step of its own: see [bug 330](../bugs/330-a-rotation-tells-the-thief-the-new-secret.md).

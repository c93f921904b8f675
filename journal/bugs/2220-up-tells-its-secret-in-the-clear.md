# 2220. Under `up`, whoever took a stopped node's port was told the nodes' secret

**Found by** a reading of the guide to security, which only warned of it, on `0765af22`. It broke promise 17. **Fixed** for `up`.

**Cause.** `up` made tokens but no certificates, and a node opens each link with its secret.

| option | verdict |
| --- | --- |
| TLS for everybody | The first payment would need `PENNYRAIL_CA` and `--cacert`, and every script that follows the tutorial would stop. |
| A challenge in place of the secret | Whoever has the port can pass the challenge on, once the node is back. It also needs a second greeting during an upgrade. |
| **Nodes dial with TLS, and take callers with or without it** | Chosen. The first two bytes tell a handshake from a frame or a request. |

**Fix.** `up` gives its nodes an authority of their own, in `node/links/`, in an old folder too. With only that, callers do without TLS, and a node still listens only on loopback.

The first form, in `dd9b181a`, used the usual files and a marker. Independent testing broke it twice. It signed again at each start, so a rotation never got past `switch` (**2232**). And 0.3.0 took those files for an order to demand TLS, so going back shut out every caller (**2233**).

**Cost.** The nodes of `up` encrypt what they send each other. That was not timed.

**Callers.** `up` now prints `PENNYRAIL_CA` beside the token, and the README, the tutorial and the examples use it and `https`. `the_readmes_commands_tell_the_squatter_no_token` runs the README's commands at such a port.

**The dashboard.** An open page sent its token to the port's next owner each second, and that owner's own page could read the link. The link now has a *pass*, which `up` gives to one run of one node. It stands for the first token there, and ends before that run closes its HTTP port. Without TLS, the page of such a node neither asks for a token nor takes one.

| option | verdict |
| --- | --- |
| A link with `https` | Browsers warn of the authority. Whoever has learned to click through that also clicks through the squatter's certificate. |
| The page exchanges a typed token for a pass | A squatter answers 401, and the page asks for the token again. |
| `up` serves the page itself | It needs a proxy and another port, and the pass all the same. |

The cost is that the link ends with its node. `under_up_it_tells_the_next_owner_of_its_port_nothing_that_works` tries what a squatter hears. Nothing can stop a squatter's own page from asking for the token, or reading a link of 0.3.0.

**Callers with only a token.** In a new folder each secret ends in 128 bits of the hash of the nodes' certificate, and so does each token that one of them makes. With such a token the command line and the Rust library speak TLS, and only to that certificate. `PENNYRAIL_CA` overrides it.
The hash is part of the secret, so no node or format knows of it. It costs a handshake for each connection, and 32 digits. A rehearsal has another certificate, so the live ledger's tokens need `PENNYRAIL_CA` there.

| option | what stands in its way |
| --- | --- |
| Nodes demand TLS | A plain caller has sent its token before it is refused. Every script for 0.3.0 stops. |
| `up` keeps a stopped node's ports | The token outlives `up`, and the ports are free then. |
| The caller checks who owns the other socket | It would cover old tokens too. But only Linux tells, a socket that is not yet accepted may show no owner, and a cluster of another user could not be called. |
| The node first proves that it knows the token's hash | An old node cannot, and a squatter would pass for one. |
| The packages turn `http://` into TLS for such a token | A plain proxy in front of `up` stops working, and curl gains nothing. |

**The pass, and the printed URLs.** A pass named no certificate. So the command line sent it in the clear, and the token that it then made named none either. A pass now ends in the same hash. `up` also listed its nodes with `http://`, and now does with `https://`.
The tests are `a_token_that_is_made_with_the_dashboards_pass_*` and `it_prints_no_plain_url_for_callers`.

**Why no node can mend the rest.** curl sends its token to an `http://` URL before it has read a byte, and no code of ours runs while the squatter has the port. So only two things help: a token that is worthless afterwards, or that no working script does so. Each stops every script that follows the documents of 0.3.0, which send the lasting first token to `http://127.0.0.1:7101`.

**Open.** A caller that is given an `http://` URL sends its token in the clear, which `known_bug_2220_*` shows, and `cluster.json` has such addresses. The secrets of a folder that 0.3.0 made name no certificate. `demo`, and a drill without `--tls`, send their throwaway secrets in the clear.

**Tests.** `whoever_takes_a_stopped_nodes_port_is_not_told_the_secret`, `a_caller_that_is_given_no_authority_tells_the_squatter_no_token` and `every_secret_of_up_is_shown_only_to_its_own_nodes`.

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

**What is left.** A caller without `PENNYRAIL_CA` still sends its own token in the clear. `demo`, and a drill without `--tls`, send their throwaway secrets so.

**Test.** `whoever_takes_a_stopped_nodes_port_is_not_told_the_secret`.

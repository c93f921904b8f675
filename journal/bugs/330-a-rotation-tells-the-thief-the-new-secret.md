# 330. A rotation sends the new secret to whoever has the leaked one

**Found by** independent testing of tokens, rotation and TLS, on `158f405f`.

**How it showed.** The holder of a copy of `node/` listened at an address that nodes, or `rotate` itself, would dial. In the round of `switch` it was greeted with the new secret.
After `finish` that secret paid from the reserve, and could not be revoked.

**Cause.** `switch` changed the certificate and the secret together. Nodes must still trust the old authority in that round, and a node shows its secret to whatever it dials and trusts.
The command's probes paired the new secret with both authorities too.

**Fix.** The secret changes one round after the certificate. A new step, `distrust`, drops the old authority and only then shows the new secret. The probes obey the same rule,
and now also check that a node refuses the old certificate. It is all in the files, so it protects nodes of `158f405f` too.

**Cost.** A fourth round of restarts. A script with the four old steps stops at `retire`, and is told the next step. `retire` and `finish` each wait out their `--timeout`, for the probe that must fail.

**What lost.** Neither was built. Three rounds would do if a node chose its secret by the authority that its peer had proved, or took the old secret only from a peer with the new certificate.
Both put the rule in each of the three places that dial or admit, where the next one can forget it, and neither helps a node of the released version.

**Tests.** `no_step_of_a_rotation_shows_the_new_secret_to_whoever_has_the_old_credentials` has every caller of every step greet a listener with the old certificate.
The script that first showed it gives no verdict, since it takes the four old steps and is refused at `retire`. With the fifth step (`scripts/rotation`) the holder of the old credentials is shut out, in both of its forms.

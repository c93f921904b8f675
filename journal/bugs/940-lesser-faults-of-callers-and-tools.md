# 940, and 942 to 945. Lesser faults that callers meet

**Found by** trying `7e23de0a` as a new user would. 940 is **fixed** from format 6 on by `owed` ([pockets-and-fares.md](../decisions/pockets-and-fares.md)), and `fares::a_fare_keeps_to_the_least_of_its_caps_and_says_what_the_funds_left_owing` tests that. The others are **fixed** too.

| bug | how it shows |
| --- | --- |
| 940 | Two riders pay 280 with `up_to` and a cap. One has 140 left of its funds and its cap, and the other only of its funds. Both are told "140 paid, balance 0", though only the second still owes. |
| 942 | A payment from `cashier:EUR` is sent again with another amount. The conflict says to look its key up, but names no payer, and the look-up under `cashier:EUR` gets 400. |
| 943 | A Go client from `openapi-generator` fails a whole page of the feed if one event has a type that it does not know. The guide asks consumers to pass over those. |
| 944 | `npm install` of `clients/typescript` succeeds, but nothing has built the package, so it cannot be imported. A git URL fails outright. |
| 945 | HAProxy's default `OPTIONS` probe gets 405. An archive folder without hard links "cannot be reached". A key with the UUIDv7 layout of early drafts is told to check its clock. |

**Fixes.**

- **942.** The conflict names the cashier, and the 400 says where to find its id. `cashier:EUR` alone cannot name a payer, since that depends on the payee. The test of top-ups in `cashiers.rs` follows the advice.
- **943.** Format 6 had itself added two types of event, a reason and several codes. So every named enum that only answers carry is now a plain string, with its known values in `examples` and `x-extensible-enum`.
  `Scope` and `Wait` stay closed, since only requests refer to them. `clients/generate` closes the others again, so the packages' types are unchanged. The cost: a generated client has no constants for them, and Schemathesis no longer checks their values, which come from the same Rust enums.
  `a_generated_go_client_compiles_and_pays_beyond_32_bits` now reads an event and a problem of a later version.
- **944.** The package's `prepare` script installs its compiler and builds, so a folder can be installed. npm takes a git URL only for a package at the repository's root: npm 11.19 parses `#path:`, and then loses it as it resolves the commit.
  So the root has a small `package.json` that builds and exports the package. Moving the real one there would have put its lock file, compiler and `node_modules` at the top of a Rust project.
  `each_package_installs_from_a_git_url` installs all three packages outside the checkout. Without the root's manifest npm fails with ENOENT.
- **945.** The three probes take `OPTIONS`, and `OPTIONS /` is `/servez`: see `a_probe_may_use_options_as_haproxy_does`. The other two messages now name their causes, and have no test. That of hard links was seen with `strace` failing `linkat`.

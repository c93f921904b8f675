# The attempt to break the packages' sockets and `reserve:CODE`

It was not made by the author of those changes.

## What broke

Each has a test in `clients/typescript/tests/connections.mjs` or `clients/python/tests/connections.py`.

| package | failure | fix |
| --- | --- | --- |
| TypeScript | [A request that had arrived passed for unsent](../bugs/155-a-sent-request-passes-for-unsent.md), so a refusal was wrongly final. | It goes by the system call that failed. |
| TypeScript | It never reached an address that took over 250 ms to connect, if the name's last address was closed. | An address's time doubles with each round, up to 4 s. |
| TypeScript | A call never ended if a proxy answered 101, since the request closed without an error. | A request that closes unanswered fails. |
| TypeScript | It sent no `User-Agent`, as `fetch` had, so a firewall that demands one refused it. | It sends one. |
| Python | A call raised `RuntimeError` if the process could start no thread for the look-up. | The caller's thread then looks the name up. |

## What held

Python calls a request unsent only for an error of the connect or the handshake, which was checked by reading.

Fourteen requests that name a reserve were sent to a real node under 35 tokens: seven sets of scopes, each with five kinds of list of payers or payees.
`reserve:PNY`, also with its colon escaped, always got the status and the code that the reserve's UUID got. Only a token with the scope `reserve`, and lists that allow it, paid from there.
Six near misses, such as `reserve:pny`, got 400.

The code for an archive's address, for dialling in Rust and for reading credentials was read, and not attacked. The generated clients and the cgroup's limit were not checked again.

## The changed tests

`--memory 9600B` is the size that `9600` was. The Schemathesis hook reads `reserve:CODE` as the id that it stands for, and excuses nothing new.
`a_transfer_needs_exactly_one_dated_key` expects other advice for a UUID of the wrong kind, and still demands its refusal. All are as strict as before.

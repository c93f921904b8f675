"""Forks while a client has an open connection, and fails unless each fork gets the answers to its own requests.

The arguments are a node's URL and a token. The accounts 1 and 2 must exist.
"""

import os
import sys

from pennyrail import Client

with Client([sys.argv[1]], sys.argv[2], timeout=60) as client:
    client.account("1")
    forks = []
    for id in ["1", "2", "1", "2"]:
        if fork := os.fork():
            forks.append(fork)
            continue
        accounts = (client.account(id) for _ in range(200))
        sys.exit(any(account is None or account["id"] != id for account in accounts))
    sys.exit(any([os.waitpid(fork, 0)[1] for fork in forks]))

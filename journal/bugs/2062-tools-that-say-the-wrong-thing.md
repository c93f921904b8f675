# 2062. Tools said something other than what had happened

**Found by** independent testing of handoffs, of the wallet and of the operator's tools, on `0765af22`. **Fixed.**

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `rebuild` exited with 1 though all was well, as in bugs 1760 and 1852. | It left out a group that had ended only after two kinds of refusal, and never the new group of a split that was not sealed. | It looks again at the end, and leaves out any group whose keys another has, whatever was answered. | `only_a_group_whose_keys_have_another_owner_is_left_out` has the rule alone. The command has not been run on such a case. |
| `upgrade` exited with 0 while every node ran the old version. | It compared the nodes only with each other. | It fails unless they reach its own format. | `an_upgrade_fails_while_every_node_runs_the_version_before` |
| `balances --json` printed CSV, and a mistyped currency gave an empty export. | | It prints one page that has them all. It and `accounts` check the currency, if the token may read its reserve. | `past_balances_are_the_same_*` |

**Cost.** One more read for a list by currency.

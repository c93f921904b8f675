# Tests that changed with scribes

A tester who did not write them has read the changes, and found that the longer wait below was not listed. The last three rows have had no second reader.

| test | change | why |
| --- | --- | --- |
| `notices::a_node_leaves_while_the_shard_of_the_first_key_is_down` | It has four shards in place of two, and the node that leaves is no scribe of the dead shard. The limits are the same. | It shows that leaving needs no order through the first key's shard, and so takes a node that is no member of that. With two shards every other holder is now its scribe, whose page a rebuild would need. `a_scribe_of_a_shard_that_is_down_does_not_leave` has that case. |
| the simulator's operator | It also gives `trust --lost` if a rebuild finds no scribe. | That is what status advises. |
| the model | A harmed voter no longer resumes a campaign that had ended before its harm began. | The model's own rule is that it goes back only to states since then. A longer walk used such a campaign, with a roster of three, after two of five had been harmed. |
| `known_bug_1210_*`, `known_bug_1280_*` | The first is an ordinary test. The second's seed is back among the others, and a written story has its case. | Both are fixed. |
| `scribes::a_scribe_that_is_dead_or_wiped_*` | **Its wait rose from 6 to 10 s** (d1a97c60). | That commit gives a lone silent scribe 5 s before it is replaced, so the product is slower here than when the test was written. |
| a test of scribes on real processes | It asks a node that runs (5050a705). | It had asked one that it had stopped. |
| the salvage test of a deposed leader | It crashes every other holder. | Scribes are holders too. |
| the search of reverts in `scribes` | It has one more kind of fault, so its seeds tell other stories. | It had not found bug 1500. |

1facddfd replaced `a_leader_that_lacks_its_scribes_confirms_nothing_with_a_reverted_follower_and_the_archive` with another story, which wakes no deposed leader. The old one is back beside it, word for word, and passes under its 20 seeds.

A second reader, a model that did not write it, compared the two and found no difference.

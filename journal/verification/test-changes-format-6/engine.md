# Changes to tests: overloads and loads

| test | change | why it is as strict |
| --- | --- | --- |
| The drill's binary clients | A client with 50,000 open calls queues further ones, as the library does. | They used to open any number, which the library cannot, and then spent 12 µs on each and lagged by seconds. A generator's lag excuses a wait, and time in this queue does not. Rates, seeds and limits are untouched. |
| `known_bug_510_*` | It is an ordinary test. The helper takes a closure in place of a flag. | The same keys, seed and assertions. |
| `late_keys.rs` | It has one more action, which only the new test may take. | The old tests give it a budget of 0, and reach the same states. |
| The unit tests of `key_ages.rs` | They call `review`, which has taken the place of `tick` and `window`. | The same keys and bounds. |
| The planted bugs `floor-alone-decides` and `floors-rise-in-another-order` | Their quotes follow the source. | The same edits. |
| `a_load_passes_over_an_account_that_has_been_used_since_it_was_opened` | Its scripted node passes over a used account, as every ledger has since format 5. | It played a node of format 4, and so tested the loader's own read, which is gone. It still fails if the loader's payment is not one that a ledger knows as a load's, or if the money is not given back. The rule itself has `among_small_shards_a_load_pays_no_used_account_and_every_other_once`, unchanged, and the new `a_batch_funds_only_the_accounts_that_have_had_no_entry`. |

`overload_is_refused_in_flat_memory_with_no_storm_of_elections_and_then_ends` failed once, on two cores that it shared with another test and with compilers: the nodes grew by 69 MiB, where it allows 64. It was not changed.

# Changes to tests: overloads and loads

| test | change | why it is as strict |
| --- | --- | --- |
| The drill's binary clients | A client with 50,000 open calls queues further ones, as the library does. | They used to open any number, which the library cannot, and then spent 12 µs on each and lagged by seconds. A generator's lag excuses a wait, and time in this queue does not. Rates, seeds and limits are untouched. |
| `known_bug_510_*` | It is an ordinary test. The helper takes a closure in place of a flag. | The same keys, seed and assertions. |
| `late_keys.rs` | It has one more action, which only the new test may take. | The old tests give it a budget of 0, and reach the same states. |
| The unit tests of `key_ages.rs` | They call `review`, which has taken the place of `tick` and `window`. | The same keys and bounds. |
| The planted bugs `floor-alone-decides` and `floors-rise-in-another-order` | Their quotes follow the source. | The same edits. |

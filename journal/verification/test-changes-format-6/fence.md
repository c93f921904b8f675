# Changes to tests of tokens and the fence

| test | change | why it is as strict |
| --- | --- | --- |
| `known_bug_1020_*`, and `a_node_that_is_cut_off_soon_tells_no_token_the_routes_or_redirects_it` | Both ask at once, where they waited 2 s for a check to lapse. The first is an ordinary test, and the second has lost "soon". | They allow no time. |
| the judge of `seeded/reverts.rs` | Routes get no 2 s of grace. | It is stricter. |
| `known_bug_1040_*` | It is an ordinary test, and stops asking after 10 s. | Its 20 requests were meant to span 10 s. Each refusal takes 5 s, in which the node tries again and again. It passed with all 20 too, in 110 s. |
| planted `routes-check-never-expires` | `redirect-by-an-earlier-check` takes its place. | It is the same bug in the new code. |
| planted `replacement-does-not-wait` | It quotes the moved code, and names the fence's simulation. | The test on real processes stays. |

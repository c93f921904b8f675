# 394. `leave`, its `--undo` and the dashboard say what is not so

**Found by** independent testing of ordinary use and by the guides, and by a review, on `158f405f`.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `leave --undo` on the data folder's parent succeeded, and the node went on leaving. | It removed a file if that was there, in any folder. | It fails where there is neither a notice nor a node's files. | `undoing_a_notice_can_be_repeated_in_a_nodes_folder_and_fails_in_any_other` |
| The dashboard said "Not done" of a split that timed out, and then happened. | It took every error for a refusal. | Only a 4xx is. Otherwise it says "It may yet be done". | `an_order_that_gets_no_answer_is_not_said_to_have_failed` |
| `leave` said that a halted node was not running. | Such a node dropped the notice. | That was mended along with bug 304. | |

The number also covers [a `fence` that was saved with CRLF](394-an-edited-fence-is-misread.md).

**Cost.** A script that runs `leave --undo` before a node's first start now gets an error.

**What lost.** `leave` itself still takes any folder, since a notice must stand for a node that is about to start. It says after 15 s that no node answers.

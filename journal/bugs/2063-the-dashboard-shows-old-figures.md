# 2063. The dashboard showed a stopped node as well for 20 s, and had twelve lesser faults

**Found by** independent testing in Chromium, on `0765af22`. **Fixed.**

| how it showed | fix |
| --- | --- |
| Old figures were "now" until a call had failed. A chart drew an even slope across an outage, and a past balance was "as of" the present. | A status is old 2.5 s after the next was due, and then shows its time. A point that spans over six surveys is a gap. |
| A token with curly quotes, or a first answer of 503, left no controls. Every refusal had one message, and a rate limit passed for silence and for an admin's rights. | The form comes back with the API's reason. Buttons need a yes. A token with `--payers` gets the look-ups. |
| A second click split the child too. | An order lets go of the shard. |
| A decline had no currency, an ended hold was "held", a reference was trimmed, a label beside an account was ignored, and a payee's account gave advice to pay again. | Each is read or said. |
| A large supply pushed the audit's verdict out of view. | It comes first. |

**Tests.** The last four of `crates/pennyrail/tests/processes/dashboard.rs`, in Chromium.

**Cost.** A page of a search makes up to twenty more reads. While another node is dead, a slow survey can make the page doubt its own node for a moment.

# The feed after a restore

## The problem

A consumer that had read beyond a restore's cut counted some payments twice ([bug 590](../bugs/590-one-payment-under-two-event-ids.md)). An id has its event's date, and an entry that is made again has another.
The first guess was that the ids were at fault.

## No ids can mend it

Take a consumer that has read payment P beyond the cut, and that only skips the ids it has seen. In one history P's caller sends it again to the restored ledger, and in another it does not.
In the second no event ever comes, under any id, so the consumer keeps a payment that the ledger lacks. Only an undoing at the consumer makes both histories right.

## The options

Those that name no commit lost by argument.

| question | option | verdict |
| --- | --- | --- |
| The remedy | give the new entry its old date | That date is lost with the entry. It would also lie behind `complete_until`. |
| | an id from the account, the payer and the key | Lost payments stay counted. One id would have two sequence numbers and balances, so a mirror of balances would skip the true one. Nodes of two versions would give one event two ids, with no fault at all. |
| | an event that cancels each lost one | A salvage does not know what was lost, and a consumer that never read it would undo it too. |
| | advise going back to an old cursor, with the results of that time | It is right, and the guide has it. But few consumers keep old results, and `changes` would need offsets that rotation spoils. |
| | name a time, and a cursor for it | **Chosen.** It is one `DELETE`, needs no state and no new format, and works with the nodes of `158f405f`. |
| The time | one for each range of keys | It withdraws less. But events do not show their keys. It was added later, for [a missing file](../bugs/557-a-rewind-into-a-missing-file.md). |
| | the earliest under the prefix | **Chosen.** What the ledger still has comes again. |
| Who decides | `changes`, by itself | Built in `13ff8b11`. It cannot tell a rehearsal, nor whether earlier files have such events ([bug 594](../bugs/594-changes-rewound-on-a-guess.md)). |
| | the operator, with `--rewind` | **Chosen.** Until then the command fails, and changes nothing. |
| A rehearsal | offers no rewind | Nobody could then rehearse one. And it would guard little: a consumer with a cursor from before the cut reads a rehearsal with no 410 at all. |
| | offers it, and says so | **Chosen.** The live ledger takes the rewind's cursor too, and gives the dropped events again. |
| The file of `changes` | append a line that withdraws | Queries that exist would pass over it. |
| | write a new file, and rename it | The shell and the other prefixes' consumers would go on writing to the old one. |
| | set the tail aside, cut, and append what stays | **Chosen.** It also removes [zeros](../bugs/591-changes-keeps-zeros.md). |

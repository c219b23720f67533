# Faults that were noted with the epoch and the new files

Each is open, and none has a test yet.

| Fault | How it is known | Cause | A way to mend it |
|---|---|---|---|
| A settled trade is taken again with a later deadline | Read, from the tests that were deleted | A guess's hash depends on its deadline, and the holds on look-alikes went with the quarantine | Refuse a new instruction whose pair and common id fit an unclaimed settlement |
| `lost` lists an amended instruction whose legs the operator allocated | Seen on real processes | The books have only the old terms, which the legs do not fit | Hold such a row, with a note |
| `lost` drops a later priority, and guards a reference that starts with `=` | Seen | It writes the stored order, for a spreadsheet | Write the priority that the ending has |
| A counterparty on 0.5.0 stays matched | Seen. Its cancel was not tried | That release heeds a denial only after its own cancel | None but its upgrade |

Smaller ones:

- `instruct` does not print its default deadline, which `claim` needs.
- A rejected or unapproved instruction whose counterparty is revoked does not say that it cannot be released.
- After a restore, `credential issue` still warns that requests "would be booked twice if sent again". The epoch now stops that.
- The event stream ignores a gateway's `Retry-After`.
- Commands for an operator's procedures read the epoch when they start, so a script of those that is run again after a loss still acts.

# Three seeds fail by the simulator's own mistakes

Each was traced at 57aff34f9. In each, the product did what the manual says.

| Seed | How it showed | Cause | Fix |
|---|---|---|---|
| 8713980 | A part's shares stayed in suspense at both parties | The cash root had lost the part's amount, and listed it for a ruling. The operators had gone home when the last claim was answered, but a claim is answered with its first part, and this was a later one. With the operators kept at work, the seed passes | `ShortTrades` keeps them until nothing is held. Suspense must still end empty |
| 8713940 | A rebuilt custodian waited for good for an institution | The institution had restarted, and so gave no records to a parent that was lost. The runbook says to vouch for it or rebuild it, and the operators did neither | `NightShift` rebuilds a ledger that has kept silent in that way for a minute. No other wait is excused |
| 8714057 | A custodian on old disks answered a repeated request, and was rebuilt afterwards | Its disks lacked one entry, which had passed on its parent's SETTLED. The parent had no acknowledgement of that and sent it again, and no desk had been answered since. So it had lost nothing, and its answer was true. Its child had heard the message early, and the operator rebuilt it on that word | `LostBooks` allows this only if the desks' answers and the parent's positions show that neither heard anything that those disks lack |

`PartsAfterLossTest.eachPartWhoseCashIsLostNeedsARulingOfItsOwnAfterItsClaimIsAnswered` and `NightShiftTest` play the first two.

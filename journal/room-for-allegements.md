# Room for allegements

**Decision: the receiver returns an offer that it has no room and no use for, and invites it back later.**

## The problem

A sender stopped at 20,000 offers. So [advice could shut out tickets](bugs/purchases-first-never-match.md), and the limit [ignored the receiver's memory](bugs/allegements-fill-ledger.md).

## Options

These were argued, and not measured.

| Option | Why not |
|---|---|
| Separate limits for tickets and advice | With both full of instructions that never match, no new trade of that pair can. It is kept for counterparties at level 1, where advice stops at 20,000 offers and tickets at 30,000 |
| The receiver states a limit, or pauses the sender | Two full ledgers then pause each other, and neither hears of the other's side |
| Drop offers, and start a new epoch when there is room | Every open offer would be sent again for each few that fit |
| **Return each offer** | Chosen. Every offer is tried once, so whichever side instructs second reaches a ledger that has a use for it |

A returned ticket goes again when its buyer's offer comes, or when it is invited. The cost is two more notes for each offer that is returned.

Allegements share a quarter of the memory limit. Each counterparty is also assured an equal part of a sixteenth, so that one flood does not hide everybody's allegements.
A cheat can still have 40,000 kept, by claiming that each answers an offer. That raises an alarm, as before.

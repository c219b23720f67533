# Requests that are sent again after a rebuild

This was the design of 0.5.0. [Epochs](epochs.md) have replaced it.

## The problem

A rebuilt ledger has lost its desks' latest requests, and the desks send them again. They then meet another world: the counterparty has instructed since, and the settlements are already in suspense.
Testers who followed the runbook had [a cancelled payment paid](bugs/resent-cancel-comes-too-late.md), [a cancelled purchase settled](bugs/cancelled-purchase-takes-legs.md) and [one sale made twice](bugs/rerun-command-trades-twice.md).

Two things must hold. Nothing new settles until an operator acts, and legs go only to the reference that settled them.

## Stopping new settlements

| Option | Verdict |
|---|---|
| Start the rebuild's hold at a revision that no old release names | The command `release` looks the revision up, so a script that is run again lifts it. A hold also lets an instruction match |
| A quarantine that a new command lifts for each instruction | Right, but it adds a step for each instruction to a runbook that already has one |
| **A quarantine that `clear-alarms` lifts** | Chosen. That was already the step after which new instructions start freely. It needs an operator, and names the alarms' revision |

The hold stays as well, so that clearing alarms releases nothing that nobody has looked at. Offers in the backup are taken back, and made again afterwards.

## Whose legs they are

An issuer's secret and a mark in a matched secret name a client and a reference, so those take their legs at once. A taker's ticket and a guess do not. Such a claimant waits for the end of the quarantine, when all its rivals have come.

A cancel does not show which it was. "A is cancelled, and B settles" and "A settles, its cancel is too late, and B is refused or is a second trade" are the same requests. So the cancel is only recorded, and lets the ticket be sent again.

| At the end of the quarantine | Outcome |
|---|---|
| One claimant, cancelled or not | It has settled |
| One of several was on hold from its start to its cancel | It is cancelled, and is no rival |
| Several | All wait. The operator cancels those that did not settle, and the last takes the legs |

A mark for every taker would need no operator. But the issuer fixes the secret before it knows its taker, so that would cost every trade by ticket a round trip.

## Moves

No neighbour saw a move or its answer, so the ledger cannot tell whether it [had been refused](bugs/refused-move-is-booked-after-rebuild.md).

| Option | Verdict |
|---|---|
| Tell desks to leave out what was refused | Tried. A file that is sent again whole still books it |
| Make a refusal for want of funds provisional | Tried. A late copy was booked after that refusal |
| Every move waits for the operator | It is right in any order. But it stops every program that sends moves again after a restore, though most are amply funded |
| **A move waits if other lost work could have changed its answer** | Chosen. It is a proposal, as under four eyes, so it needs no new command |

A move is booked at once only if its account could pay it without every credit and debit of the instructions and moves that the quarantine has seen.

## Other requests whose first answer is lost

These are [the cancel of an internal trade](bugs/late-cancel-undoes-internal-trade.md), [an amendment](bugs/refused-amendment-of-expired-trade.md), and [what an older rulebook may have refused](bugs/refused-by-older-rules-acts-after-rebuild.md). The options were argued, and not measured.

| Option | Verdict |
|---|---|
| Leave it to the hold and the runbook | Tried. Nothing showed which instructions were in doubt, and testers released them with the rest |
| Take a release in the quarantine as the ruling | An operator who releases everything would then settle a cancelled trade |
| **Mark the instruction, and hold it anew at `clear-alarms`** | Chosen. It needs no new command, and with no ruling nothing moves |

## What it costs, and what is left

- A purchase or payment by ticket, and a guessed trade, keep their debits in suspense until `clear-alarms`. The ledger's own balances of those assets cannot be read meanwhile.
- Two live instructions with one common id and equal terms are rivals too. The one that did not settle must be cancelled and instructed anew.
- Beginning the quarantine walks the open instructions in one entry.
- A move in doubt needs an operator, and lapses after a day.

# A counterparty is one ledger for good

## The problem

In 0.5.0 a counterparty was a name. Once a name's cards were revoked, any card of that name got its number, and so its open instructions. On real processes, with no fault, [a payment to one BIC was paid to another firm](bugs/payment-to-one-bic-pays-another.md).

Cards of 0.4.0 show no owner, so `Lineage` guessed from aliases whose a card was. Each guess had a case that it got wrong: two were known issues, and four more had been fixed only in part. Those cards also needed a second way to carry notes: a channel and doors for each pair, loans of boxes for funds, and knocks to find siblings. That way leaked which fund traded.

## The rule

A counterparty is an owner and a name. The owner is the institution's key and the ledger's name, which every card of 0.5.0 bears. An instruction keeps its counterparty's number, as it always did. What changed is that a number never gets another owner.

| Case | Options | Chosen, and why |
|---|---|---|
| Another owner's card under a revoked name | Pass on the trades that give the name, and not those that give a BIC; pass on none | None. The desk meant the firm that had the name when it instructed. A matched trade is also bound to the first firm's secret |
| The same owner's next card | Make a new counterparty; continue the old one | Continue. A stolen key of one generation would otherwise end every open trade |
| The same owner under a new name | Rename the counterparty; refuse | Refuse. Renaming looked natural, since the owner is the identity. But cedar's card may have been added as `birch` by mistake. Adding it again as `cedar` would then let a payment to `birch` go to cedar |
| The same, once another ledger has the old name | Refuse for good; a new counterparty | A new one. It calls at once, so that the other side hears its matches denied. Without that call the test showed them pending until the pair next spoke |
| An amendment that keeps the name | Resolve the name again; refuse | Refuse. It was a second way for a trade to pass, which the design had missed |
| A late copy of a revocation | Leave it; let it give a card's key | The key. The copy would otherwise revoke the name's next holder. The command and the console send it, and it is optional in the API |
| A cancel that was waiting for the other side at the revocation | End the trade then; wait for the cancel to be sent again | Wait. The first was built, and also cancelled such trades at an upgrade, where the next card is expected |

Two ledgers of one institution may have the same name, and then have the same owner. A card of 0.5.0 has nothing more to go by. The manual says so.

## Cards of 0.4.0

A stored one keeps its names, so tickets still work, and loses its keys. Its instructions get an ordinary hold. The same key with an owner makes it live again, and the operator releases them.

Most pairs that began under 0.4.0 had told each other their institutions' keys in notes, so the migration could have given those cards an owner. But the ledger's name was never told, and a pair with an allegement had told nothing. One rule that an operator can check before upgrading seemed better than two.

A hold that lifts itself when the card comes would spare the releases. It needs a second kind of hold in every phase of a party, for a case that the changelog's step avoids.

A name that had several owners under 0.5.0 gets none, [even if its last owner is live](bugs/handed-over-name-survives-upgrade.md). The books do not say which card an instruction was taken under.

## What 0.5.0 still sends

We had planned to delete five messages. Reading 0.5.0 showed that they are not only for old cards.

| Message | When 0.5.0 sends it | Now |
|---|---|---|
| `BORROW(0)`, `KNOCK` | A fund, for every card that it adds | Read and ignored |
| `BORROW(n)` | A fund that took a card before it knew its institution's key, or began under 0.4.0, or has an old card. It opens no box of its own, and its call on the trunk is repeated only beside a note that needs one | Answered, in ten lines with no state |
| `LENT`, `INSIDE` | A parent, to what a fund asked before its upgrade | The box is shut; ignored |
| A note at a pair's door | A ledger that began under 0.4.0, beside a call on the trunk | The depository drops it. The call is answered |
| A taker's date | For a ticket with a key | No new ticket has one, so 0.5.0 refuses the date itself. For an older ticket the note is dropped, and the trade settles on its date |

So the five keep their decoders. `experiments/cards/mixed.py` upgrades a real network of 0.5.0 one ledger at a time. After each, institutions and funds trade by name both ways, with and without ids. `StoredCounterpartiesTest` opens books with loans and knocks in their outboxes.

One case needs the operators: a ledger on 0.5.0 that holds our card of 0.4.0, and has not moved to the trunk. It cannot reach us until it adds our card again.

## The taker's date

Only some tickets could carry one: not a bank's, a root's, or one inside an institution, and a held issuer did not hear. The rest were already refused. Refusing all removed 490 lines and a model. Dates that issuers had heard stay in the books.

## What it came to

`pair` and `mail` went from 5,287 lines to 4,438. The migration took 382, and a trunk is no longer a counterparty with a made-up card. The plain trade reads the same one row as before. Nothing was timed.

## Wrong guesses

- Changing how a ledger stirs its own entropy seemed harmless. Two floods of `OverloadTest` then lost 1 and 27 trades, and `OnePartyTest` counted another ping. With the old draws all passed. So those tests lie near an edge, which chance can cross.
- We meant to hand names over in the simulator's main network. Its judges take a name to mean one ledger, and would have needed an excuse. `HandedOverNames` has a network of its own and a stricter judge: both firms instruct the other side of everything, and the payer releases all that it can.

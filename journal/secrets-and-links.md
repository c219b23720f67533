# One derivation of secrets, and one last change to the links

**State: agreed.** The ledger key, the `tw2.` ticket and links version 4 are built first. The rest comes with the features that need it.

## The problem

Matching by name, rebuilding, recycled fails, partial settlement and rolling upgrades each want to change how secrets are drawn, or what a link carries.
Once neighbours of different releases must trade, a message's size can never change again. So these are settled once, here.

## Keys

Each ledger has one random 256-bit key. Its operator's folder and its replicas hold it, and its keeper never does. HKDF-SHA256 gives each use its own:
entries and bases, backups, secrets, and the object store. Two ledgers that trade by name also share a pair key, from X25519, which is logged.

## Secrets

A secret is HMAC-SHA256 of a purpose byte and these fields. A guess is the SHA-256 of its key and the same. "Terms" are the kind, the assets and the amounts, and D is the deadline.

| Purpose | Key | Over |
|---|---|---|
| Every instruction's own | The ledger's | Client, reference, side, terms, D, the amendment's number |
| A trade that is matched by notes | | Half of the issuer's own, and [a mark of each side](bugs/copy-buys-twice.md) |
| A guess: a due trade by name with a common id | The pair's, from the seller | The id, terms, D, both dates |
| A reissue, for a slice. Not built: [a fail keeps its hash](business-days.md) | The ledger's | The first hash, the quantity delivered so far, the slice, D |

The replica that takes a request derives the first, so the key is never logged. A reissue happens on a timer, and will need a logged key of its own.

| Option | Why not |
|---|---|
| Random, as in 0.3.0 | A rebuilt ledger has lost it. The client sends its sale again, gets a new hash, and sells twice |
| A key and a counter | The counter is state that a restore loses, so two sales could share a secret |
| Client and reference alone | A reference can be used again once it is forgotten, and a transfer pays whoever knows the old secret |
| The accounts as well | Two splits that fund the same trades would give different bytes outside |
| A reissue from the first secret | A CLAIM has shown that one to the seller's bank |

So one reference with one D is one hash, and a reference must not be free again before its D has passed. A sale that is sent again with another deadline is another instruction:
after a rebuild it claims nothing in suspense, and returns held.

## Links

Version 4 is the last that everybody must take together. Type numbers are never reused, and each type has one size.

| Change | For | Bytes |
|---|---|---|
| `Swap` and its answer are frames, beside SYNC | The keeper. They must pass the gate that holds messages back | |
| The greeting offers a range of levels, and each side sends `SPEAKS`. A parent's also gives the least level up to the roots | Rolling upgrades. A type is used only once the neighbour's `SPEAKS` has been applied | 2 |
| `BOX` and `NOTE` | Matching | An address of 8; and 152 sealed |
| LOCK and LOCKED gain a proof of the buyer, which is noise where unused | Matching | 8 |
| Vias, seals and memos, each as a type of its own | [Rebuilding](rebuilding.md#what-was-built) | 4, 8 and 24 |
| `HOLD`, `RELEASE`, `RESUMED`, `RESTATED`, `ECHO`, `SEEK` and `UNSEEN` | Rebuilding | |
| `LEAVE` | Changing custodian | |

The sizes are estimates, and no cost has been measured. A `tw2.` ticket bears the level of its route, the settlement day and digests of the named parties, and no account.

## The model of matching

`model/matching.pml` has two sales against two purchases, with a tolerance, guesses, cancels, slices and reissues, and a cheat on either side. It takes the settlement of one attempt as given.
Thirteen searches of up to 0.9 million states hold, and each of sixteen rules gives a fault when it is removed. Boxes, a buyer's offer, restarts of a channel, dates, keys, transfers and privacy are not modelled.

## The model of the keeper

`model/keeper.pml` first had a successor ask the referee which run to load. The code does not ask: it loads the keeper's newest named run, or its own disk if that is later, and swaps from a tag in that log.
With that change the search found one more rule. A successor must close every open run, and not only the one that it loads. Otherwise disks that hold a Cover not yet granted can start beside the old group, and both serve.

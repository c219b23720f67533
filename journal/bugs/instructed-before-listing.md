# An instruction from before its ISIN was given decimals never settled

## How it showed

On a network with no list, a sale of 100 was taken in an ISIN that was not yet in issue. The depository then listed that ISIN with two decimals. The purchase of 100 stayed unmatched, with no difference shown, and the sale's own bytes got `reference_conflict`.

## Cause

An ISIN's decimals are [part of its packed number](../business-days.md#decimals), so the sale is in another asset, which nobody holds. No money can move wrongly.

The same held for a ticket from before the listing, for a waiting approval of an issue, for the stored answer to a refused request, and for the secret by which a rebuilt ledger knows a copy.

## Fix

**Each ledger rescales what it has open when it hears of the listing.** Its offers and allegements change at once, and an offer that comes later is read as listed. An instruction changes once it has no EXPECT or lock, and keeps its hash.
We had ruled this out because ledgers hear at different times. That does no harm: until both have heard, their legs differ and no root matches them, and nobody holds the old asset, so no delivery is locked in it.

**What identifies an order uses whole units where it can:** its ticket, its secret, its approval's id, and the comparison with a copy. So none of those changes with the listing.

| Option | Why not |
|---|---|
| Refuse every ISIN until it is listed | Programs for 0.3.0 list nothing |
| Expire them when the listing comes | Both desks would have to instruct again, under new references |

A quantity that would pass 63 bits in the new decimals stays as it is, and expires. Nobody could have delivered it.

## Test

`GazetteTest` has either side or both come early, by notes, by a guess and by ticket, with either ledger hearing last. `SecretsTest` has the secret.

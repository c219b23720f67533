# An earlier owner's instruction could go to a name's last owner after the upgrade

**Found by** our own reading, when [a counterparty became one ledger for good](../one-ledger-for-good.md).

**How it showed.** Under 0.5.0, a firm's card was revoked and another firm's was added under its name. An open payment to the first was held. After the upgrade, a release sent it to the second.

**Cause.** The upgrade gave the name the owner of its newest card, and with it every open instruction.

**Fix.** A name that has had another owner ends at the upgrade from 0.5.0, as if it had been revoked. Its instructions are held for good, and can be cancelled alone. The operator adds the card again, which makes a new counterparty.
Nothing finer is possible. An instruction that was taken under the first card and held at its revocation is stored just like one that was taken under the second and held by its desk.

**What is left.** Books that 0.6.0 has opened no longer say which names were handed over, since its upgrade kept revoked owners without their names. Such books are the same as those in which the first firm had a name of its own, so no release can mend them. Those instructions end at their deadlines.

**Cost.** Trades with the last owner that were open at the upgrade must be instructed anew, and none can be until its card is added again.

**Test.** `StoredCounterpartiesTest.aNameThatHasHadAnotherOwnerTakesNoOpenTradeToItsLast`.

## What a second reading found

The argument that no release can mend the books of 0.6.0 does not hold. They keep each counterparty's revoked keys, and the earlier owner in `revoked-owners`. So a migration could end a live name that has revoked keys when a revoked owner has no counterparty. That has not been built.

By the code, `wasHandedOver` also passes over a revoked card of 0.4.0, whose owner is unknown.

# A ticket's issuer does not learn a date that only the taker states

## How it showed

A sale with no date was bought for the 12th. The seller's advice gave the day of instruction as the settlement date, and said `Flng` from the next day on.

## Cause

A ticket travels one way. Only locks come back, and a dated instruction sends none before its date.

## Fix

The advice no longer states what is not known. If the deadline is on a later day than the instruction, `SttlmDt` is the standard's `UKWN`, and the trade is pending and not failing.

The date itself still does not arrive.

| Option | Why not |
|---|---|
| Refuse a taker's date unless the ticket has one | Programs rely on either side being able to defer a trade |
| Give the deadline's day | It is wrong whenever the taker states an earlier one, or none |
| Send the date along the hash's route | Every hop would learn why the trade waits |
| Put a box's address and a key in the ticket, and send a sealed note | It would work between institutions, and is not built. Payments, internal trades and `tw1.` tickets have no way through the depository's boxes |

No fix covers every ticket. The date could reach the issuer only through the ledgers between the two, which may carry it only sealed. Two parties with no cards share nothing but the ticket, and those ledgers see every field of a `tw1.` ticket, so there is no key to seal it with.
What is left is a missing answer, and not a wrong one. State the date on the issuer's side, or trade by name, where both sides learn it.

## Test

`AgreedTermsTest.anIssuerThatCannotKnowTheDateGivesNoOther` passes. `anIssuerLearnsADateThatOnlyTheTakerStates` is expected to fail.

# A ticket's issuer did not learn a date that only the taker states

## How it showed

A sale with no date was bought for the 12th. The seller's advice gave the day of instruction as the settlement date, and said `Flng` from the next day on.

## Cause

A ticket travels one way. Only locks come back, and a dated instruction sends none before its date.

## How it ended

In 0.6.0 the notes below were deleted, and such a taker is always refused. They cost 490 lines and a model, and served only some tickets. See [the decision](../one-ledger-for-good.md).

## The fix in 0.5.0

An undated ticket whose deadline is on a later day bears a key of 16 bytes, and its taker sends the date in a sealed note. Within one ledger no note is needed.
Until the issuer hears, `SttlmDt` is the standard's `UKWN`, and the trade is pending and not failing. `model/dates.pml` holds, and gives a fault without each of its four rules. The options were argued, and not measured.

| Option | Why not |
|---|---|
| Refuse a taker's date unless the ticket has one | Programs rely on either side being able to defer a trade |
| Give the deadline's day | It is wrong whenever the taker states an earlier one, or none |
| Send the date along the hash's route | Every hop would learn it |
| Open a box as the ticket is issued | Every such trade would pay two messages, and a box long before its EXPECT shows a sale that was short |
| One door for each ledger, or a few | The taker's custodian could link trades with one issuer |
| Acknowledge the note | It needs a second box, and a rebuilt issuer would not hear again. A note every 15 minutes is cheap |

So the door opens a second after the first EXPECT, which the parents have seen already. A trade that settles at once sends nothing more. One with a key whose taker is later than that pays a BOX and a SHUT.

## What is left

A short or held issuer hears once it could settle. In the other cases below no note can go, so a taker's date is refused if it is on a later day and over two hours away. Refusing every such date would refuse each sese.023 that takes an undated ticket today. State the date on the issuer's side, or trade by name.

| Case | Why |
|---|---|
| A `tw1.` ticket | The ledgers between see all its fields, so there is no key to seal with |
| An issuer that has been short or held from the start, until it is not | Any note that reached it would show its custodian a sale that has sent nothing |
| An internal trade between two ledgers | Notes go by the depository, which must not hear of it |
| A bank's payment, or a root's ticket | Only the securities tree carries notes, and only down from the depository. Boxes in the cash tree are not built |
| A ticket of two hours or less that spans midnight UTC | By choice: otherwise every trade would be dearer in the last minutes of a day |

## Test

`TakersDateTest`, and on real processes `AgreedTermsTest`.

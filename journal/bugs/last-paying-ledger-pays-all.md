# The last paying ledger pays for all

## Found by

A test of dividends from the manual, on real processes.

## How it showed

A dividend of USD 60,000 named a paying ledger that had no cash, so its holders waited. One of USD 600 then fell due, and named another. That second ledger paid USD 60,600. Every holder got the right amount, once.

## Cause

A voucher names a currency and no action, so that a sale shows no ISIN. The depository therefore hands every ticket of a currency to one child: the paying ledger of the action that fell due last. The design has one paying ledger, but each announcement names its own.

## Fix

**It is open.** The manual now says to name one for each currency. These were considered, and none was built:

| Option | Cost |
|---|---|
| Refuse another paying ledger while vouchers are unsold | Cash kept in `income`, or a custodian's own holding, leaves some unsold for good. And a later action is today the only way to replace a paying ledger that cannot pay, such as a custodian that was named by mistake |
| Make the paying ledger a setting of the currency, which an operator changes on purpose | Another command, which a rebuilt depository must also get back |
| A voucher for each paying ledger | Holders learn which actions share one, and the roots see finer sums |

## Test

`DividendTest.aPayingLedgerPaysOnlyForTheActionsThatNameIt` is expected to fail.

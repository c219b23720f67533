# The last paying ledger pays for all

## Found by

A test of dividends from the manual, on real processes.

## How it showed

A dividend of USD 60,000 named a paying ledger that had no cash, so its holders waited. One of USD 600 then fell due, and named another. That second ledger paid USD 60,600. Every holder got the right amount, once.

## Cause

A voucher named a currency and no action, so that a sale shows no ISIN. The depository therefore handed every ticket of a currency to one child: the paying ledger of the action that fell due last. The design has one paying ledger, but each announcement names its own.

## Fix

Each paying ledger now has its own series of vouchers, and the depository hands a ticket to the owner of its series. No state says who pays a currency, so there is none to get wrong.

| Option | Cost |
|---|---|
| Refuse another paying ledger while vouchers are unsold | A custodian's own holding, or its fractions, leaves some unsold for good. So the paying ledger could never change |
| Make the paying ledger a setting of the currency, which an operator changes on purpose | Another command, which a rebuilt depository must also get back. The new ledger would still pay the old one's actions |
| **A voucher for each paying ledger** | Holders learn which actions share one. A ledger that can never pay cannot be replaced |

Two more faults had the same cause. A rebuilt depository booked a lost purchase to the latest paying ledger, whoever had made it. And with separate vouchers alone, an institution would have paid the earlier action, whose ledger was short, with the cash of the later. `IncomeCash` now counts cash by the vouchers that raised it.

The series is derived under the depository's key. A counter would have been simpler, but books that had lost an announcement could give its number to another ledger.

A later action used to be the way to replace a paying ledger that was named by mistake. Now the issuer must pay each institution, which puts the cash into `income`.

## Test

`DividendTest.aPayingLedgerPaysOnlyForTheActionsThatNameIt`, and `model/vouchers.pml`. The simulator now has two paying ledgers, and checks what each has paid.

# An audit believed an export's list of debits in suspense

## Found by

Forging such lists in `ForgedJournalTest`, before the release of 0.4.0.

## How it showed

| The export | `audit verify` said |
|---|---|
| Listed a debit that its parent had never booked, or a true one twice | `VERIFIED with debits in suspense` |
| Left a credit out of its accounts, and put it on the list | The same |
| Was honest, and the parent's statement opened after the debit | `FAILED` |

## Cause

The list was read only to excuse a settlement that the statement showed and the journal lacked. Nothing looked at what was left of it, or at its signs.

## Fix

A listed debit that the statement reaches and does not show is added to the export's side of the opening balance, which must then equal the parent's. A listed credit fails the check of conservation, unless it would take the total past 63 bits.

## Test

`ForgedJournalTest`, from `aDebitInSuspenseExcusesTheSettlementThatItIs` on.

# A bank that returned late moved the cash of a trade, and no shares moved

## Found by

A test that was written to look for more of the kind of [paid-fund-gets-no-shares](paid-fund-gets-no-shares.md).

## How it showed

Both roots and the seller's branches were rebuilt, without the buyer's bank. When that returned with the cash root's seal, the cash was booked. The shares never were.

## Cause

The depository had ended the buyer's EXPECT, and dropped a DECIDED for a trade that it did not know.

## Fix

The cash root tells a rebuilt depository that it lacks a ledger's word, and later that it has it. Meanwhile the depository holds the EXPECTs that were open at the loss, unless no child of its has forgotten anything. A trade that is news to it comes with a HOLD before its DECIDED.
The cost is that those buyers wait for the bank, or for the depository's operator. The model has no EXPECTs, so it does not cover this.

## Test

`RebuildPaidFundTest.aTradeThatOnlyAnExcusedBankRemembersMovesBothLegs`.

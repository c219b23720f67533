# A name in capitals passed for a BIC

## Found by

A tester of standards.

## How it showed

A sale to `VANGUARD` settled with a buyer that named another seller.

## Cause

Beside what looked like a BIC, the issuer was left unnamed, so nothing was compared.

## Fix

An issuer that names its taker always goes by its ledger's name. A taker that calls it by a BIC now needs its card, unless the issuer gives that BIC as `party`. The shape of a name now decides only the words of a taker's refusal.

## Test

`AgreedTermsTest.aNameThatLooksLikeABicLeavesNoSellerUnchecked`.

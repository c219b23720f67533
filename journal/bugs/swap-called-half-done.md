# `bench --no-ids` calls a right swap half done

## Found by

`bench` on `small`, seed 596950347, at 150 a second for 30 s, with `--no-ids` and `--cut-site`.

## How it showed

The audit said that two trades were half done. Every balance was right.

## Cause

The two had equal terms and no common id. One's seller was refused, so the other's seller settled with its buyer. The audit compared each pair as the workload had drawn it.

## Fix

With no ids, the audit demands as many settled sales as purchases among the trades with equal terms between the same two ledgers. Balances and reads follow from each side's own answer. With ids or tickets each pair must still agree.

## Test

`AuditTest.oneTradesSellerMaySettleWithAnothersBuyerOnlyOnEqualTermsWithNoIds`.

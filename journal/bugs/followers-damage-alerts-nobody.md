# A follower's alarm about the store alerts nobody

## Found by

A tester of what the system assumes of other standards, on real processes of `f7c1955e`.

## How it showed

A follower raised `store_damaged`, and Prometheus had no alert under the shipped rules.

## Cause

The general rule asks only the leader, but each replica raises this alarm by itself.

## Fix

`TidewaterStoreDamaged` pages for any replica.

## Test

The last case of `release/prometheus/alerts.test.yml`.

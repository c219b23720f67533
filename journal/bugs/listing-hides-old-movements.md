# A filter by ISIN misses rows with other decimals

## Found by

A tester of the core, on real processes of `f7c1955e`. A tester of the clients found it too.

## How it showed

An ISIN was wholly redeemed, and then listed with decimals. A final statement of it lost its movements. Likewise a fresh listing of instructions by ISIN was empty at a replica that heard of the decimals only while it answered.

## Cause

An `Asset` holds its decimals, and the filters compared those too.

## Fix

Statements and the listings of instructions and locks compare only the code.

## Test

The first two cases of `ChangedTermsTest`.

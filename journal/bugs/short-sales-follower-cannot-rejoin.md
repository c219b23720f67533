# A follower could not take a copy of many short sales

## Found by

A check of bounds.

## How it showed

190,000 short sales, each on its own account and security, counted 276 MiB and took 450. A follower that needed a copy ran out of heap at every start.

## Cause

Each sale had a waiting line of about 1,800 bytes, more than the whole instruction was charged.

## Fix

A line has trees only for the states that somebody is in, shares all else with the other lines, and holds no liens and no account name. 20,000 such sales now take 28 MB and count 31.

## Test

`MeasuredHeapTest.shortSalesThatEachHaveALineOfTheirOwn`.

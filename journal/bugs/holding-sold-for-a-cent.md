# One person could sell any holding for a cent

Found by an audit of what the manual admits.

## How it showed

Under `--trades-above`, a sale of any quantity passed if its cash was small.

## Cause

The rule judged a trade by its cash, which the maker chooses.

## Fix

A sale is also judged by its quantity, under `--sales-above`. With no quantity for its ISIN it waits, also under a rule that 0.4.0 stored. A floor of one unit of currency a share needed no setting, but would have passed a million shares under a threshold of a million.

## Test

`FourEyesTest.aHoldingIsNotSoldForACent`.

# One person could sell any holding for a cent

Found by an audit of what the manual admits.

## How it showed

Under `--trades-above`, a sale of any quantity passed if its cash was small.

## Cause

The rule judged a trade by its cash, which the maker chooses.

## Fix

A sale is also judged by its quantity, under `--sales-above`. Without that option, it waits if it fetches under half a unit of currency a share.

| For a rule with no quantities | Verdict |
|---|---|
| Hold every sale | Tried first. A rule that 0.4.0 had stored then stopped every sale at the upgrade |
| Value a sale at the ledger's last price | One share sold for a cent sets that price, and a desk would learn the others' prices |
| Hold a sale of a large part of the account | It stops a small account from selling out, and every sale whose shares have yet to come |
| **A least price** | Chosen. It is half a unit because bonds sell near one. It holds sales of penny stocks, and lets a dear share go far below its market |

## Test

`FourEyesTest.aHoldingIsNotSoldForACent` and `aThresholdOfCashAloneHoldsOnlyASaleThatIsAGift`. `.ci/check-switch` trades under such a rule through the upgrade.

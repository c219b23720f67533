# An instruction whose counterparty is absent can keep funds for long

## Found by

Our own page on liquidity, which admitted it.

## How it showed

A paused sale with no buyer keeps its earmark for the whole pause, up to an hour. A payment with a priority and no receiver keeps its funds from lower priorities until it ends.

## Cause

A paused party may send nothing, or the message would point to the credit. A payer sends no EXPECT, so a refund is all that it hears, whether its receiver is absent or an attempt failed.

## Fix

None yet, and none was tried. Those behind a pause shorten it to fit their deadlines. Letting a payer's lien lapse would give its funds away after any ordinary failure.

## Test

`KnownWaitsTest.aPausedSaleWithNoBuyerSoonMakesWay`, and the test after it. Both are expected to fail.

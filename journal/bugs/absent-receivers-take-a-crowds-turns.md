# Dated payments expired behind others whose receivers were away

## Found by

Reading the pacing of crowds.

## How it showed

On bare ledgers with a lag of 400 ms, 600 funded payments had one date and one deadline. The first 500 had no receiver. The other 100 never started, and expired.

## Cause

Under lag a crowd starts just fast enough to finish in time, nearest deadline first and then oldest first. A payer retries until its receiver comes, and each retry went back to the head of the line.

## Fix

A turn is due halfway from joining the line to expiry, and the soonest due goes first. So a retry joins behind those with its deadline, and an urgent instruction still passes a crowd that has time.
To let retries skip the line also worked, but would leave a crowd of them unpaced.

A party whose counterparty is away also keeps its place in the window. That breaks no promise: the starts that a deadline needs are made whatever the window.

## Test

`BusyCrowdTest.retriesOfPaymentsWhoseReceiversAreAwayLeaveTurnsForTheRest`, and the one after it.

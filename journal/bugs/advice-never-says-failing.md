# A sese.024 said pending after its settlement date

## Found by

A reading of the standard against the advices.

## How it showed

An instruction that was still open the day after its date was `Pdg`.

## Cause

`Flng` was kept for irregular trades.

## Fix

It is `Flng`, with the same reason, from the end of the date that the advice states.

## Test

`MisleadingAnswersTest.anAdviceSaysFailingOnceTheSettlementDateHasPassed`.

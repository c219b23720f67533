# A final statement changes after a rebuild

## Found by

A tester of the operator's tools, on real processes of `f7c1955e`.

## How it showed

A statement whose period ended in the lost span closed at 20,100 before the loss, and at 20,000 after the rebuild. Both were final.

## Cause

A rebuild dates every settlement that it learns at the end of the lost span. Nothing looked at that span before calling a period final.

## Fix

The journal keeps every span that a rebuild has lost. A statement that begins or ends inside one stays provisional. Spans that 0.4.0 lost are not known, and nor are those of a restore that needed no rebuild.

## Test

`RebuiltHistoryTest.aPeriodThatBeginsOrEndsInALostSpanStaysInDoubtAfterAnotherRebuild`.

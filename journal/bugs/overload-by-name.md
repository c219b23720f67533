# Lasting overload by name collapses

## Found by

`bench --by-name` on `full-spikes` at 50,000 a second, which was past capacity. It fell from 31,000 a second to 5,000, and parties were told late. By ticket it held 45,000.

## Cause

Guesses that outlasted their time all fell back to notes. Also, only sales are paced. A purchase by name needs no ticket, so purchases fill the network while their sales are refused, and then expire.

## Fix

In part. Guesses now end at one a second while links queue, and that pace doubles with each second of calm. Its gain was not measured alone.

`experiments/liquidity/pace-purchases-by-name.patch` paces purchases too, by a rank that both ledgers share. On `medium` at 30,000 a second, on 8 busy cores that carry about 19,000, it held that rate for 25 s and then fell to 1,000, and 391,661 purchases whose sales were refused still expired.
The run without it was worse, but the machine was busier then, so it is not shipped. We did not find out why purchases were still let in more than sales.

## Test

`MatchingTest.aQueueKeepsOutAFloodOfPurchasesWhoseSalesItKeepsOut` is expected to fail.

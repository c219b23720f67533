# An instruction whose counterparty is absent can keep funds for long

## Found by

Our own page on liquidity, which admitted it.

## How it showed

A payment with a priority and no receiver kept its funds from lower priorities until it ended, so a covered purchase behind it expired. A paused sale with no buyer keeps its earmark for the whole pause, up to an hour.

## Cause

A payer sends no EXPECT, so a refund is all that it hears, whether its receiver is absent or late. A paused party may send nothing, or the message would point to the credit.

## Fix

**The payment is fixed.** Its lien lapses after 20 s of refunds, and after 2 s one that has under 5 s left may [pass it](../liens-and-passes.md). A stall on its own route renews it. Letting it lapse after 2 s in all cases was tried first. That failed `PriorityTest.aBackOffKeepsTheFundsFromANewcomer`, whose receiver is 15 s late. The payer sees the same in both histories, so any time is a compromise.

[One allocator](../one-allocator.md) has since made it 2 s in all cases, and an operator can shorten the pause or turn it off.

**By name it is fixed:** an instruction that nobody matches keeps no funds through a pause (`NamedPartyTest`).

**By ticket the pause has no fix.** Take two sales of one priority, and a credit that funds one. In one history the first has a buyer, and in the other it has none. The ledger's logs are the same until it sends the first's EXPECT, since nothing comes down for a hash that has not gone up. In the first history the line's order gives that sale the shares, so in both the second must wait for that EXPECT. And it may not go before the pause ends, or its moment would point to the credit. So making way sooner gives up either the order or the pause.

Letting the second pause alongside would only change the word in its status. If it then went as soon as the first's earmark lapsed, the fixed interval would show a parent that the two share an account. If it drew again whenever its own pause had ended first, its mean wait would fall only from one window to eleven twelfths of one.

The argument has two premises. One is that a short party sends nothing. If it asked while short, it would learn of its buyer in time, but its withdrawal would tell its parent and that buyer that the account was short.
The other is that the buyer is elsewhere. The ledger that decides an internal trade does know whether both sides have come, and makes no use of that.

The harm is a delay, and not a loss, now that [a block is hurried from all its accounts](block-pause-ignores-other-accounts.md): a pause is cut to a quarter of the time that those behind it have left, and holds back no equal that is about to expire.

## Test

`AbsenceTest.aPaymentWithNoReceiverMakesWayAfterTwoSeconds` and the two tests after it. `NaiveWaitingTest` now draws such payments too. `KnownWaitsTest.aPausedSaleWithNoBuyerSoonMakesWay` is expected to fail.

## Cost

A payment with a priority can lose its funds to a lower one if its receiver is over 20 s late, or over 2 s while the lower one is about to expire. A payer with a priority pings as it retries.

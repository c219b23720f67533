# A counterparty's outage held funds from every lower priority

## Found by

The tester of the core's record.

## How it showed

A sale of priority 1 had a fund for its buyer, and the bank above the fund's institution was down, or had suspended it. A covered sale of the same shares, at priority 0 and on a sound route,
expired after 60 s. The shares were available at all 202 looks. With the buyer on hold in place of the outage, it settled at once.

## Cause

The buyer's EXPECT went up the securities tree, which was sound, so each attempt was matched. Its cash lock was then refused, and it declined.
`PartyLien.refunded` took a firm lien for the rest after every matched attempt. No pass gets by a firm lien, and the rests followed each other with no bound.

## Fix

In part. From a trade's tenth failure, which comes after about 2 s, a refund leaves it a soft lien unless its own route has stalled. A covered instruction then [passes it](../../docs/liquidity.md#priorities) as it would an absentee.

In 864 cases with up to 30 such sales and hops of 2 or 20 ms, the lower sale still expired in two ways:

| When | Why |
|---|---|
| Its deadline was 10.5 s away, and the sales had only just begun to fail | Their first nine failures leave firm liens, and it has under 4 s. With 15 s it always settled, if the sales fitted in the account together |
| Two or more of the sales needed the same shares | One that finds them locked joins the line, and is funded with a firm lien for its next rest. With two or three, a deadline of 60 s was enough in 46 cases of 48. With 30 it was enough in 2 of 24 |

We tried weakening the lien at every rest after ten failures of any kind. It mended neither, and it would also weaken a trade that only higher priorities had kept from locking.

## Test

`OutageTest`. Its `severalForTheSameSharesMakeWayAsSoonAsOne` is expected to fail.

## Cost

A trade whose counterparty is out for over 2 s can lose its funds to a lower priority that is about to expire, or that has waited 20 s. So can one whose own locks are refused further up with no stall, as under a suspension.

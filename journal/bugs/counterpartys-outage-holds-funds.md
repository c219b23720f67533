# A counterparty's outage held funds from every lower priority

## Found by

A check of the core's record.

## How it showed

A sale of priority 1 had a fund for its buyer, and the bank above the fund's institution was down, or had suspended it. A covered sale of the same shares, at priority 0 and on a sound route,
expired after 60 s. The shares were available at all 202 looks. With the buyer on hold in place of the outage, it settled at once.

## Cause

The buyer's EXPECT went up the securities tree, which was sound, so each attempt was matched. Its cash lock was then refused, and it declined.
`PartyLien.refunded` took a firm lien for the rest after every matched attempt. No pass gets by a firm lien, and the rests followed each other with no bound.

## Fix

A first fix softened the lien from a trade's tenth failure. The lower sale still expired if it had under 4 s, or if several failing sales took turns at the same shares, since each came out of the line with a firm lien.

With [one allocator](../one-allocator.md), an answer stops restarting a trade's patience after its third refund, and all on one account share that patience. A trade that has used it up keeps nothing, and retries only when nobody is about to use the funds.
The price is that a trade whose counterparty is out for over about a second can lose its funds to a lower priority.

## Test

`OutageTest`.

# A bank could buy in its client's place

Found by an audit of what the manual admits. The model then showed that a seller's bank could sell in its client's place too.

## How it ended

In 0.6.0 nothing goes by name under a card of 0.4.0, so what this page says of such cards, and their tests, are gone. See [the decision](../one-ledger-for-good.md). The rest of this page is of 0.5.0.

## How it showed

A bank held back its client's bid, and gave the proof in it to another party. That party paid the seller and got the shares. The client kept its cash, and its purchase expired.
A seller's bank could likewise let another party lock shares first, and settle them with its client's claim.

## Cause

A proof covers only the hash and the cut-off. A bidder locks before it has seen the shares, so neither side learned whose shares met whose EXPECT.

## Fix

The seller's lock bears [a tag that only the pair can make](../the-sellers-tag.md), and the cash root pays only if it fits the EXPECT's. A seller that cannot send one declines the bid, and the trade settles after READY.
A party that still runs 0.4.0 has only that release's checks.

## Test

`SubstituteTest`, `NamedPartyTest.norCanOneWhomTheBuyersBankGivesItsProof` and `model/substitute.pml`. The simulator's strangers now bid with the true buyer's proof, and `planted/a-bank-knows-the-sellers-tag.patch` puts the bug back.

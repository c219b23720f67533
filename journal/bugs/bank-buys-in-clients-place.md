# A bank can buy in its client's place

Found by an audit of what the manual admits.

## How it showed

In a test, a bank holds back its client's bid, and gives the proof in it to another party. If that party's EXPECT reaches the depository first, it pays the seller and gets the shares. The client keeps its cash, and its purchase expires.

## Cause

A proof covers only the hash and the cut-off. The seller learns that its buyer made a bid, but not whose EXPECT its shares will meet.

## Fix

Open, and not tried. The buyer's EXPECT could bear a value made from the pair's key, and the seller's LOCK its hash, for the depository to compare. Banks never see that value. It changes two messages on every hop of the securities tree, so it needs a level that the whole route speaks.

## Test

`NamedPartyTest.norCanOneWhomTheBuyersBankGivesItsProof` is expected to fail.

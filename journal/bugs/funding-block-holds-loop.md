# One credit to many blocks held the loop

## Found by

A check of bounds.

## How it showed

One incoming block funded 1,000 waiting blocks that had a priority. No write was acknowledged for over 60 s.

## Cause

The pace counted a block as one step. Each of its 1,000 liens queued a review of a line, and each review decoded up to 64 blocks.

## Fix

Funding, waking and dropping a lien are paced by weight, a line is reviewed once in a step, and nothing in the waiting room decodes an order.

## Test

`BoundedWorkTest.oneCreditFundsBlocksAFewAtATime`.

## Cost

A ledger funds at most 500 of the largest blocks a second.

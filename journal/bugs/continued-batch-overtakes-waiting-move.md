# A batch lost its place behind an item that did not wait

Found by a tester of the fixes to privacy and four eyes, who also showed it as `batch-after-bad-item-is-put-off`.

## How it showed

A batch held a waiting move, and ended in a repeat of a booked one. The batch that continued it overtook the waiting move. If it ended in an invalid item, the next was put off at every try.

## Cause

A batch finds its queue through the item that it names, and only a proposal had one. The invalid item had been left unanswered on purpose, to stop the overtaking.

## Fix

Each proposal remembers the last item behind it that did not wait, and a batch that names that item joins its queue. Every refused item has its lasting answer again.

## Test

`FourEyesTest.aListKeepsItsOrderPastAnItemThatDidNotWait`.

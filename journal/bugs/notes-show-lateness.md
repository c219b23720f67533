# Notes show which trades waited

## Found by

`scenario timing-leak --seed 1`, in its column "last note".

## How it showed

A parent times each lock from the firm's last note. That tells short desks from funded ones with an advantage of 0.97 for sales and 0.99 for purchases, when funded trades go ahead as soon as they are matched.
When they wait for the counterparty's release it is 0.04 for sales, and 0.49 for purchases, probably because a funded buyer bids at once. The aim is 0.25. The scenario prints these figures, and leaves them out of its verdict.

## Cause

A funded party locks as soon as it is matched, and a short one does not. The funding credit stays hidden: the tests that look at credits reach 0.17.

## Fix

None yet. A dummy exchange of notes before each late lock might do. A trade that settles by its guess sends no note.

## Test

`TimingLeakTest.theTimeSinceTheLastNoteDoesNotTellShortDesksEither` is expected to fail.

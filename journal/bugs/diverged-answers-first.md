# A replica whose books have diverged answers before it is stopped

## Found by

Our own reading, before the release of 0.2.0.

## How it showed

After its memory is damaged, a replica answers clients and neighbours from the wrong books for up to a second.

## Cause

Replicas compare digests after they have answered.

## Fix

None. Two ways were thought through, and neither was built.

- Holding each answer and link message until a majority has reported the same digest adds a round trip to each of a trade's commits, and makes followers apply at once. The ladder's margins would have to be measured again.
- That would still miss a balance that is damaged and then read, since the digest covers only what entries give out. Only running every read on two replicas catches that.

## Test

`DivergenceTest.theOneThatDiffersGivesNoAnswerFirst`. It is expected to fail.

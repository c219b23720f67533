# A follower refused a repeat of an accepted sale

## Found by

A check of the core.

## How it showed

While sales were paced, one got 201 at the leader. The same bytes then got 429 `overloaded` at a follower, in 4 of 8 tries. That answer says that nothing has changed, so a client that lost the first reply could take a live sale for refused.

## Cause

The replica that is asked refuses from its own books, and looked for the reference there. A follower's books can be a second old.

## Fix

A refusal waits until the books are fresh. If the rest of the batch goes to the log, its entry shows that. Otherwise the replica makes a fresh read. It then looks for each reference again, and answers a repeat from the books.

Refusing only at the leader would have sent the whole flood there, and a deposed leader has the same fault.

## Test

`WriteTest.aFollowerThatIsBehindDoesNotPutOffARepeat`.

## Cost

A 429 from pacing takes a round trip to a majority, though still no log entry. A replica that cannot reach one answers `unavailable` after 4 s, where it gave 429 at once.

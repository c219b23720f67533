# Market claims

## The problem

Ten of the testers' scripts broke market claims. Each ledger judged every posting by its own order and its own arrival time, and kept a row on the heap for each account. So the parties disagreed, two uses of a reference merged, blocks cost the square of their size, the rows filled the ledger, and the rounding counted a block's accounts.

## What was chosen

A trade is judged once, at its outcome, by `ClaimRule`. That reads only what both parties have. The claim goes to the register on disk, and the heap keeps one count for each client and action.

Three things were not known to both sides:

- **The trade date,** if only the buyer stated it, and **when an undated trade by name came about.** The `TAKE` note now carries both where earlier releases expect padding, and still fits in one parcel. It leaves them out unless the taker states a trade date, or a record time is at hand or under 28 days old. A trade that settles by a guess sends no note. Its terms are equal, and it is matched by settling.
- **When an undated ticket was issued.** From a minute before a record time of its security, and for 28 days, such a ticket says so. It uses the two words that 0.5.0 had for a reply key, which every release accepts. Other tickets are unchanged.
- **The cut-off of each part.** It is stored with the part.

An action that is announced on its ex-date makes each institution go back through that day's outcomes, one page every 2 ms. Outcomes are kept for a day, so an earlier ex-date is refused.

## What lost

| Option | Why not |
|---|---|
| No new field: list every undated trade as in doubt | Every undated trade in the security would be listed for 28 days, and nearly all of them wrongly |
| No claim for an undated trade | A trade that was held over the record time would lose its dividend in silence |
| Each side leaves out what it knows to be late | The side that instructed first still cannot know, so the lists differ |
| The time in every `TAKE` | Its 8 bytes slowed a full channel, and 16 of that flood's trades expired in `OverloadTest.norDoesOneBetweenTwoDesks` |
| The time in every ticket | The buyer would have to store each ticket whole, on the plain trade's path |
| Work claims out from postings when they are read | Postings lack the terms, and each page of a listing would read 28 days of them |
| A claim for each part as it settles | The total would need a second record to merge with. The price is that a claim waits for the rest of its trade to end |
| Refuse an ex-date that has begun | Announcing on the ex-date is ordinary use |

## Cost

A trade in a security with no action pays one test. One in a security with an action has its order decoded once more. An open instruction takes 8 bytes more, and the outcome of one that was matched by notes up to 9. A claim takes about 100 bytes of disk, and one account's name and two numbers for each account, for good.

# Notes show which trades waited

**Open, with no affordable fix. A parent that times notes sees that a trade was late, and which side was. It does not see why, or which credit funded it.**

## Found by

`scenario timing-leak --seed 1`, in its column "last note". That column was taken out of the verdict after it failed.

## How it showed

A parent times each lock from the firm's last note. Where funded trades go ahead at once, that tells short desks from funded ones with an advantage of 0.97 for sales and 0.99 for purchases.
Where they wait for the counterparty's release it is 0.03 and 0.50, because a funded buyer still bids at once.

## Why no exchange of notes can mend it

1. A trade is matched while a side is short, so the notes that match it are the same whether it is short or funded.
2. A funded trade that is matched and due locks within a second.
3. A short one cannot lock before its credit.

So a parent that sees a match, and no lock within a second, knows that a trade is late. Only giving up one of these hides that, or hiding the match itself.

| Option | Why not |
|---|---|
| Match only once funded | Users must see `matched` while short. The notes would also follow the credit, and the late match would show instead |
| Dummy notes before each late lock | The real match is still followed by no lock. And the short trades are the same in both cases above, while the funded ones differ by 0.94 or more for sales. Whatever a short seller alone does, one of the two stays at 0.47 or more |
| Delay every funded trade | The shortages here last minutes, so the delay would too |
| Notes at a steady rate, real or not | The gap between them adds to each step of a match. At ten a second, 600 idle institutions would send 6,000 a second for ever, and no group could rest |

The third was built: each side of a funded trade waits a random time before its first attempt. These are six rounds of `TimingLeakTest`'s attacks.

| The longest wait | A buyer's lock, from the last note | A seller's EXPECT, from the last note |
|---|---|---|
| None | 0.54 | 0.98 |
| One second | 0.40 | 0.83 |
| One minute | 0.22 | 0.14 |

Only the minute meets the bound of 0.25, and it delays nearly every trade by about half a minute. With deadlines 30 s away, only 649 of 1,200 desks then locked at all. It was not kept. The other options were only argued.

## Which side was late

The 0.50 looked like a fault of the bid, which a funded buyer sends at its match. So we tried a buyer that never bids once notes have matched it: `row.dropTag()` in `Naming.paired`.
The score fell, but only because the attacker timed locks alone. A side that is ready also sends an EXPECT, and a buyer's goes to the custodian that carries its notes. These are 20 rounds of seed 1:

| The parent times | Sales | Purchases | Purchases that never bid |
|---|---|---|---|
| The lock, from the last note | 0.04 | 0.50 | 0.04 |
| The EXPECT, from the last note | 1.00 | 0.99 | 1.00 |

So that change passes the check, hides nothing, and makes every such trade wait for READY. It was not kept, and the stronger attack was. For a sale, that attack needs the custodian and the bank together.

No order of messages does better. Only the side that becomes ready last knows when that is. So after a silence the first message leaves that side and reaches the other, and each one's parents see its direction.
Only messages at a steady rate for every waiting trade would leave no silence.

## What is judged

| Attacker | Sales | Purchases |
|---|---|---|
| Every trade is late, half because the firm holds them. By the last note | 0.03 | 0.05 |
| It is told which locks are late, and times them after each credit to find the credits that funded a desk | 0.02 | 0.04 |
| The same with the pause off, as a control | 0.99 | 1.00 |

The column is in the verdict, but for the rows that `timing-leak` marks as this limit. `TimingLeakTest` has each row.
`norFromBuyersThatWaitedForTheirSellers` and `norFromSellersThatWaitedForTheirBuyers` demand 0.25 of the 0.50 and the 1.00, and are expected to fail.

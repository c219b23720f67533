# Notes show which trades waited

**This is promise 6's stated limit, that a late trade suggests a shortage. The notes show nothing more, and `timing-leak` now judges that.**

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

These were argued, and not built.

## What is judged

| Attacker | Sales | Purchases |
|---|---|---|
| Every trade is late, half because the firm holds them. By the last note | 0.03 | 0.05 |
| It is told which locks are late, and times them after each credit to find the credits that funded a desk | 0.02 | 0.04 |
| The same with the pause off, as a control | 0.99 | 1.00 |

The column is back in the verdict, but for the two attacks in which being late and being short are the same thing. `TimingLeakTest` has each row, and measures the limit.

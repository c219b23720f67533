# Features in one simulated network

**The problem.** Nearly every wrong payment that testers found in 0.6.0 lay where two features meet: a dividend and an upgrade, parts and a record time, a pool and a loss. The simulator ran each feature in a network of its own, because its judges took a trade as all or nothing, and a request as one instruction.

| Option | Why not, or why |
|---|---|
| Add the features to the main network | Its judges follow each client's history, and allow no loss. Every seed's draws would change too |
| Add them to `lost-books` | The same change of draws, and nothing would meet without a loss |
| **A stage of its own, `together`, under the judges of a loss** | Chosen. They work from the desks' papers, so a block is one paper, and a reallocation replaces a paper. They only had to learn that a paper can settle in several parts |

Nothing judged market claims, so `MarketClaimJudge` is new.

**That it can fail.** Three fixes were undone, one at a time, in small networks:

| Undone | Result |
|---|---|
| A gathered block stays whole | 5 of 9 seeds failed |
| A trade date that either side states counts for both | 3 of 8 failed |
| A payout after a loss needs proof | Caught among the first seeds |

All three are planted bugs. The first went unseen at first: a block cannot state its least part, and by default a trade of under 100,000 has only one. So most trades are now larger than that.
The replay of positions cannot show the third, since it leaves out a lost move just as the books do. So a ledger that lost a move from before the record time must now be seen to wait for its operator.

**What it found.** No bug in the product, in about 300 seeds, nearly all in small networks. That is few: the other stages fail about one fresh seed in 300. It is not among the stages that a plain seed draws, and `SeedsTest` runs 24 seeds of it.

**What it cannot reach.** `leave` lives in the command line, and works through HTTP. An upgrade changes the rules' stamp and the level of links, but migrates no books. Books are lost once in a seed, and desks do not instruct anew afterwards.

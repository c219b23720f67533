# Fresh seeds before 0.4.0

## The problem

Six of 700 fresh seeds failed, and rarer failures lay behind those. Amounts were also too small to show a bug in large values.

## Large amounts

Three runs in ten now mix small amounts with ones at the edges of 16, 31, 32 and 48 bits, and need all 63 bits for what is in issue. A deal that need not be funded may be for the limit itself, so `expected` and `promised` pass 64 bits.
Random amounts almost never empty an account exactly, which the flat book's stale balance needed, so each institution also fills and empties one. That bug is planted as `keep-a-small-balance`, and seed 2 caught it.

## What failed

| Seeds | Cause | Fix |
|---|---|---|
| 100222, 101109, 101871, 101883, 102099 | [Stale allegements](bugs/stale-allegement.md) | There |
| 101480, 101776, 102362 | A starting replica whose log held the keeper's base, but did not call it committed, installed that base and so dropped the entries after it. For a moment only the keeper had them | It applies its own log up to the base. `ComebackTest.noLogGetsShorterWhileItIsBroughtForward` |
| 101616, 104618, 105731 | A leader that missed a switch of release heard of no later term. It held its process back for 4 s, and then dropped entries while still in their term. Those could never have committed | It takes the Stop's term. `SwitchTest.aLeaderThatIsLeftBehindResignsAtOnceAndLeavesItsTerm` |
| 102143, 109827 | The simulator's. It paused a leader of five while one peer was copying, and another was just back from a cut and about to need a copy. That is a majority, in a run that demands deadlines. The copies then waited 3 s for a confirmation that no majority could give | A replica counts as failed until it has applied what its peers had when it came back. Our first fix compared its log with the most that peers keep, and 109827 got past that |
| 103738 | The simulator's. A client whose amendment was put off went on to the next replicas, with its patience raised to 4 s, and lost 8 s | It asks the replica that answered |
| None: the outside check | A close fit with ten seconds to its deadline spent 1.6 s on a guess and 1 s waiting for a better match, of the 3.25 s that it had. On a busy machine 5 of 20 expired | That wait is at most a quarter of the time left |
| 105672, 107316 | Failovers looked like a backlog, so a guess lasted 11 s, although the other side had long been alleged with another deadline | No guess is prolonged while there is such an offer. Looking every second was tried, and ended more guesses in a queue than its test allows |
| 102908 | Books from before a ledger's first cover went on while its keeper was silent, and then served nobody | They wait for the keeper, since `12d1a3a5`. The seed had drifted by then |
| 104403, 105077, 105985, 107149, 108283 | Faults of [the rebuild](rebuilding.md) | `99a5eb7c` and `77b1b338` |
| 111588 | [A fund that had paid got no shares](bugs/paid-fund-told-gone.md) | Fixed in 0.5.0 |

A fix shifts what its seed does, so only a built test shows that a cause is gone. The simulator's two fixes have none, and 107316 was placed by reading its trace.

A driver that ran `LostBooks` alone seemed to replay a seed's lost books, and did not: `SeedRun` first draws once from those dice. Its 1,500 runs at `c27b09ff` failed once, with one party's cash 61 cents from what the judge expected. Two purchases had probably swapped sellers within the tolerance. That run has not been replayed. The judge now takes each price from the seller that really matched, and `RebuildByNameTest.eachOfTwoPurchasesTakesThePriceOfTheSellerThatItHadMatched` scripts such a swap.

## The runs

| Seeds | Commit | Failed |
|---|---|---|
| 100001-100700 | `d90c1a36` | 100222 |
| 100701-101400 | `d90c1a36` | 101109 |
| 101401-102100 | `1439e2a2` | 101480, 101616, 101776, 101871, 101883, 102099 |
| 102101-102800 | `1439e2a2` | 102143, 102362 |
| 102801-103500 | `c2de5610` | 102908 |
| 103501-104200 | `c2de5610` | 103738 |
| 104201-104900 | `12aaf442` | 104403, 104618 |
| 104901-105600 | `d0ba538a` | 105077 |
| 105601-106300 | `9952fb63` | 105672, 105731, 105985 |
| 106301-107000 | `21c5f333` | None |
| 107001-107700 | `e90fa05e` | 107149, 107316 |
| 107701-108400 | `12d1a3a5` | 108283 |
| 108401-109100 | `00bd08f0` | None |
| 109101-109800 | `1b91de6b` | None |
| 109801-110500 | `c27b09ff` | 109827 |
| 110501-111200 | `1d2cd77c` | None |
| 111201-111900 | `082a8bc2` | 111588 |
| 111901-112600 | `44d9c0e6` | None |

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

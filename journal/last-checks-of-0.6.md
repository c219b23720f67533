# The last checks of 0.6.0

## The scripts of earlier bugs

There are 208. Each starts real processes, and they are kept outside this repository. All ran on a package of `b206a44f4`, two to four at a time on five cores, and towards the end on eight more. So they say nothing of later commits.
29 ran in a replaced form, most of them as [judged before](checks-changed-for-0.6.md). 200 passed at their first run. These are the others:

| Script | First | Then |
|---|---|---|
| `one-leg-past-deadline` | It shows its bug | That is [a known issue](bugs/one-leg-past-deadline.md) |
| `conflicts-with-block-hold-loop` | Writes stopped for 2.7 s, and for 2.3 s on idle cores, against a limit of 2 | [A real regression](bugs/conflicts-with-block-hold-loop.md#it-came-back-in-part). It takes 0.8 s at `34eee14e4`, which mends it for moves but not for trades |
| `priority-block-payments-hang-ledger` | Writes stopped for 4.2 s against a limit of 4, on cores that other heavy scripts shared | With no other script on its cores, 1.0 s. 0.5.0 took 2.7 s at the same time. Each is one run |
| Both scripts of `cards` | Their networks were not ready in 120 s, beside two others | They passed with less beside them |
| `rerun-command-trades-twice`, `desk-counts-others-trades`, `cut-off-only-row` | They could not be set up | Their replacements pass |

A class-data archive would make the runs quicker. Five scripts passed with one, but the release has none, so they were run again without.

### New replacements

Their author wrote none of the product's code that they test. Nobody else has judged them, and none was run against its old bug.

| Script | Change | Why |
|---|---|---|
| `cancelled-purchase-takes-legs`, `cancelled-sale-takes-guess` | The cancelled one is claimed both first and last | Their first replacements claimed it only last |
| `rerun-command-trades-twice` | It takes the ticket from the sale's own line | It mixed in standard error, which now names the deadline |
| `desk-counts-others-trades` | The whole ledger's credential must see a near miss, and the desk none | It counted by the ids of near misses, which a desk no longer gets |
| `cut-off-only-row` | The sale states the date too | A ticket's taker alone may no longer set a later date |
| `internal-lookup-reaches-parents` | It alternates five pairs of windows of one length, and allows 10 bytes a look-up where it allowed 20 | Bookmarks go by the clock, and drowned the count. The median gap is now 114 bytes of an allowed 800, and the old bug would give about 4,800 |

That last script was one of three that had failed on crowded cores at 0.5.0. Another is the regression above. The third, `dated-crowd-gridlock`, settled all 3,000 trades.

## The archive

It has no journal and no dead link. `ReleaseIT` unpacks it elsewhere, and runs the demo and now the tutorial from it. It passed just before `55de90e9f`, though not from a fresh clone.

Its check of the notices went by packages, and so missed the libraries that others have copied into their own. Woodstox's validators and Prometheus's Protocol Buffers came with no licence. Both are unused, and are now left out. The others have rows in `NOTICE.md`.
The first try left out too much, and a scrape of the metrics then halted the node. `ReleaseIT` had passed, so it now scrapes too.

## Known issues that had no test

Neither is mended, and each now has one that is expected to fail: [a counterparty on 0.5.0 stays matched](bugs/old-counterparty-stays-matched.md), and [an upload delays trades](bugs/upload-delays-trades.md).

## CI

| Commit | Parts | Result |
|---|---|---|
| `39b306c3e` | All, on 24 cores | 45 of 45 passed, in 19:50 |
| `11ecd6458` | `ledger`, `simulator`, `planted`, `analysis`, and the two that they need | All passed |
| `b063cac30` | 18 planted bugs | 17 were caught. One patch no longer fitted. It was made again with the same bug, and was caught |
| `7940f77ba` | All, on 30 cores | 45 of 45 passed, in 18:21. All 86 planted bugs were caught |

Only Markdown changed after that. `ReleaseIT`, which checks the archive's links, passed again at `c3dd8fa79`.

## New seeds

**Six of 2,000 failed.** Seeds 50001 to 50500 ran at `11ecd6458`, and 50501 to 52000 at `b063cac30`, which has the release's Java code. Two batches were cut short for other work, with no failure so far, and were run again whole. No oracle or limit was changed.

| Seed | What happened | State |
|---|---|---|
| 50444 | [A covered ledger came back whole, and froze](bugs/heard-parent-outruns-keeper.md) | Mended in `b063cac30` |
| 50300, 51987 | [An institution served old books beside a fund ledger](bugs/old-institution-serves-beside-fund.md). A script shows that this can give a wrong answer. The second seed looks the same in its trace, and was not studied further | Open, with a test |
| 50941 | [A rebuilt bank differed from its parent](bugs/wide-rebuild-differs-from-parent.md), and served nothing | Open, with no test and no cause |
| 50636 | [A trade waited 10.45 s of the 10 allowed](bugs/narrow-leader-keeps-the-lead.md), behind a leader on a narrow line | Open, with no test |
| 51343 | A custodian had the alarm `parent_unheard` when the oracle looked | [The oracle looked too soon](bugs/oracle-outruns-late-parent.md) |

In seed 51343 every ledger had just started again, and they became covered from the roots downwards. The custodian's parent got there 1.01 s after the custodian had a leader, which waits 1 s. The oracle looked 11 ms later.
So the alarm was probably true and about to end, and the oracle too quick, but we did not show that. The seed passes at `11ecd6458`. The two runs part 46 s earlier, so that neither blames nor clears the fix of seed 50444.

Before these, seeds 40357 and 40434 failed in a run of 600 at `42a6e637b`. `c21a22218` answers both.

## Two cores

`mvn verify` passed on a fresh clone of `b206a44f4`, on two cores, in 155 minutes.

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

# Three sites, by name

**The question.** One machine's 32 cores are full at about 50,000 trades a second, and cannot put 20 ms between sites at that rate.
What rate does the full network hold by name, with keepers, in two near sites and a far one? And when the site that leads every hub is lost at that rate, is anything lost, and how soon is the p99 back within a second?

**The machines.** 2,001 replicas and 667 keepers, on 246 machines with 510 cores: 90 in each near site and 66 in the far one. Half of 216 machines
[told parties late](separate-machines.md#too-few-machines) at 82,000 a second, without keepers. Losing a site leaves 156, so fewer would not answer the question.

## The first runs

One run each at `5dfc8be4`, by name. The sites were north, south and far, which was a round trip of 20 ms away.

| Run | Result |
|---|---|
| Calm stairs | p50 424 ms at 10,000 a second. 81,600 a second with a p99 of 997 ms, and 98,000 at the top. The step of 62,000 had a p99 of 1,706 ms |
| Calm, `full-spikes` at 50,000 | p99 750 to 1,050 ms in spans of 4 s. The securities root's loop was 46% busy |
| The same, with north cut off for 48 s | Nothing was lost. p50 stayed at 1.1 s and p99 at 8 to 10 s. 140,000 sides were refused, 1,411 accepted trades expired, and **754 parties at one institution were told up to 1.1 s late** |
| North comes back | Worse for 15 s. 195 ledgers changed leader in the first ten |
| The same load, with north paused | Every check passed. p50 940 ms, p99 1.7 to 2.7 s, and 7 s when it came back |

## What the logs showed

**Leaders had drifted to the far site before any fault.** A leader on a [robbed machine](separate-machines.md#robbed-machines) handed over to the follower that lost least, wherever it was, and nothing brought the lead back.
The logs do not say why a leader yielded, but the old and new terms were tens of milliseconds apart, as in a hand-over.

| Ledgers led from the far site | Of 67 roots, custodians and banks | Of 600 institutions |
|---|---|---|
| Just after the start | 4 | 12 |
| Two minutes later, as the stairs began | 10 | 61 |
| Eight minutes later, at the cut | 14 | 108 |

The cash root was among them from before the stairs. So no run above was calm in the way that we had planned.

**The loss made every leader dearer at the worst moment.** A leader that is far from its majority made up for it with a quarter of the usual beat and hold. With north gone that was every leader, and most of them were now in south.

| A loop's share of a core, calm (medians, %) | Leading in a near site | Leading in the far site, on the short beat |
|---|---|---|
| Institutions 296 to 461 | 7.0 | 12.1 |
| Institutions 82 to 125 | 8.7 | 14.7 |
| Custodians 7 to 11 | 11.9 | 20.3 |

The late institution's machine led six ledgers, and was 24% idle before the cut. So it had no room for 1.7 times the work. The kernel shares a full machine equally among threads, which starves the busiest ledger first, and that one's turns grew to 1.4 s with syncs under 40 ms.
We have no reading of that machine during the cut, so its saturation is inferred. While north was paused, the far machines fell from a median of 66% idle to 24%.

**On north's return,** 9,500 connections were made again within three seconds. The changes of leader came in groups of up to six on one machine, so we take them for stalls of machines that were full already.

**`bench --every` heard from 22 processes of 2,001.** It asked 32 at a time, and the silent site's processes kept all 32 places. A call now gives up its place early, and its answer still counts.

## What changed

- **Short beats take only spare processor time** (`Pace`). A distant leader's beat is a quarter of the usual one while its machine is up to 55% busy, and the usual one at 79%. An institution's goes on to double at 91%. Near leaders are as they were.
- **`provision` lists who should lead** (`Successors`): the planned leader, and then the other near site. Stolen time alone never sends the lead outside the list. A far winner of an election yields in 1 to 4 s, unless the near machine is crowded.
- **The lead returns** to a replica that has kept up for 15 to 60 s, drawn for each term so that few ledgers move at once. An operator's own choice stands for ten minutes.
- **A full machine sheds leaders,** each after 2 to 8 s above 93%, to a follower under 75%, even a far one.

The measure is the whole machine's, from `/proc/stat`. A process that is held to a quota or to a few cores, or that cannot see that file, behaves as if there were room.

| Not built | Why |
|---|---|
| Placing for the loss of a site ([built since](placement.md)) | After a loss nearly every replica in the other near site leads, and `provision` already evens out all replicas' work there. Its estimate is steeper than the table above, and calm leaders are uneven (0 to 9 on a machine), which is worth a run |
| Elections that favour the near site | The far replica may have the longer log, and any head start slows the failovers that only it can win |
| Slower dialling of a site that has been gone for long | It would also slow the healing of a link on which outcomes wait |
## After those changes

**The question.** On the same machines, is anybody still told late when north is cut off at 50,000 a second? One machine cannot fill 156 hosts unevenly.

**Yes: 14 parties were, where 754 had been.** [The cause is not known.](bugs/lost-site-tells-late.md) This is one run of `full-spikes` at 50,000 a second for 180 s, with north cut off for 48 s.
It had the changes above as of `36fe70e2`, on a fresh set of machines and with other fixes beside them, so no change's own gain is known. The stairs were not run again.

| | Before | After |
|---|---|---|
| Calm: p50; p99 | 530 to 620 ms; 750 to 1,050 | In the last 70 s, 340 to 510 ms; 570 to 880. In the first 25 s, p99 was **1.1 to 1.7 s** |
| Ledgers led from the far site at the cut | 122 | 14 |
| p99 in the first 20 s without north | Up to 8.9 s | Up to **12.2 s** |
| Then: p50; p99 | 1.1 s; 6.7 to 10.6 s | 0.9 s; **1.4 to 1.6 s** |
| p99 when north returns | Up to 15.4 s, and within 1 s after about 25 s | Up to **3.2 s**, and within 1 s after about 20 s |
| Sides refused; accepted trades that expired | 140,715; 1,411 | 26; **1** |
| Processes that `bench` found silent, of 667 lost | 1,979 | 667 |

The aim of a p99 within 1 s, ten seconds after the loss, is **missed**. Without north every commit crosses 20 ms, and the south machines that we looked at were about 80% busy, which leaves no room for short beats.

**A cost.** Leaders now move two to six times a second in a calm network, where they moved about once. While the JVMs warmed up and filled the near machines, 422 ledgers came to be led from the far site. All but five were back a minute later.

# Checks that were changed after they failed

**Problem.** Before 0.2.0, 18 checks were changed after a failing run, and three with no failure recorded. Such a change can hide a bug.
We compared each with the promise that it tests. One that was weaker was restored, or replaced with one that demands the promise, but for any in bold.

## Those that were weaker

| Check | What it had become | What it is now | Why |
|---|---|---|---|
| recovery-judge | Forgetting counted from the end of the sync, not of the turn | Whatever a replica has told a peer also counts, from the moment that it leaves | Forgetting is harmless unless somebody relied on it |
| clock-fault-longer | A fault of a whole ledger's clocks excused 8 s more | No step of a clock excuses anything | The log no longer follows one. The outside check [passes with such steps](outside-check.md#runs-of-030) |
| one-slow-sync | A leader had to outlast syncs of 130 ms, not 700 | Those stay. No payment may wait as long as a sync of 700 ms, and at a follower it may cause no election | For 300 ms such a sync cannot be told from a hung disk, whose leader must be replaced by then |
| period-not-begun | A refused statement was excused when most clocks were behind | The excuse is gone | The log no longer follows those clocks |
| as-it-stands | A look-up as it stands had to succeed only while every link was cut | Every read as it stands must succeed, and not with a 429, unless its own replica or its ledger's majority has failed | It is promised to need no other ledger. A run now judges about 6,500 reads, where it judged 1,858 |
| free-leg-allowed | With a cheater about, an expired party could gain a leg of any deal for which anybody had sent `SETTLED` | An honest ledger must have settled that very leg there, and the party's ledger must have raised `LEGS_DIFFER` | The promise is that the outcome stands, nothing is paid and an alarm is raised. To forbid the gain would [unbalance the omnibus](limits.md) |
| buyers-bank | That bottleneck was left out of four tests of overload, and held to 60% of capacity | It is held to 90%, and is back in the two tests of stalls. A flood of a buying branch stands in for the other two | It hid [a bug](bugs/buying-branch-expires.md) |
| doomed-attempt | Deleted with its feature | Both are back | It hid [a bug](bugs/doomed-attempt.md) |
| release-warm-up | `due-at-once --release` warmed up with 30,000 releases | No warm-up | A real process gets none. The scenario missed its rate even with it. Without it, [one crowd in four did not all settle](#a-cold-release) |
| stray-markers | The scan of files ignored a marker that was no ledger's | Any marker but the ledger's own fails. The scan drops the trailer of each page of the log, so it also finds a name that a page cuts | [The explanation is now shown](#stray-markers) |
| relay-dials | The relays dropped dials that were given up during a cut | They arrive after the cut again, 10 ms apart | It was the relays that stalled under them, and the product should still meet them |
| closing-trade | The simulator waited 3 s after healing, for leaders to forget wrong clocks | It trades as soon as the network is at rest. **Within 3 s of a wrong clock's mending, that trade may be found too near,** and one at 3 s must settle | The wait hid [two bugs](bugs/closing-trade.md). No ledger can know in the same instant that a distant clock is mended |
| `FailoverTest`'s pauses | 4 s apart | 2 s apart | It passes |
| The browser's wait | 60 s | **Still 60 s** | No promise gives a time for a page. All the console's tests pass at 30 s, but one of them takes 25 s on a busy or a quiet machine, which leaves too little |
| Chaos's logs | 2 MiB | 256 KiB | They had grown eightfold when each batch began to fill a page of 4 KiB. It passes without that |

## Two tests of known issues

Each was written to fail, and was replaced with a weaker one when its bug was fixed. Neither original passes.

| The original | What is demanded now | What is left |
|---|---|---|
| With syncs of 900 ms, a resting group commits within 3 s of its leader's death | At every moment of its beat, it commits within 2.25 s and two syncs. If a client is waiting, within 0.4 s and two syncs | With syncs over 375 ms, a group that nobody calls can take over 3 s: at 900 ms, up to 3.1 s to elect and 4.0 s to commit. To meet the original, every idle group would have to beat twice as often |
| With the cash root's clocks 4 s ahead, a trade with 10 s settles | Up to 1.4 s either way it settles, and a refund through seven failovers is in time. From 1.6 s it is refused, and one with 30 s settles | Past the ladder's second of skew, that trade is promised only to be refused or in time. It [cannot safely be settled](bugs/skew-makes-late.md#fix) |

## Those that were not

| Check | Change | Why it stays |
|---|---|---|
| revoked-reader | A revoked reader's write may get `forbidden` | The promise is that no replica takes the write, and a reader's is never taken. A replica that has yet to apply the revocation gives the other true reason. The check fails if that write succeeds, or if a trader's write or any read gets `forbidden` |
| loop-probe | The probe of `large-ledger` has a thread of its own | It measures the ledger's loop, and had been measuring its own driver |
| late-copy | A late copy that asks for what already stands must succeed | The API says so. One that asks for anything else must still be refused |
| planned-repeats | A simulated run waits for the repeats that it planned | The closing read was being compared with a later write |
| driver-resends | The driver resends sales that it had dropped | It offers more work, and excuses none |
| refitted-tests | Tests of secrets, the console and metrics follow the product | They demand the same of new formats and words |

## Those changed for 0.3.0

Each was compared with what it replaced, by somebody who did not write it. Those in bold are still weaker.

| Check | Change | Verdict |
|---|---|---|
| old-books-after-blip | The script no longer needs old disks to elect a leader | As strict. Its judge and its blip are the same, and without `known/` it still demands the election. Both of its cases [find the bug in 0.2.0](bugs/old-books-after-blip.md#test) |
| The outside check's relays | A process for each ledger | As strict. Cuts are the same, given-up dials still arrive, and a stall names no replica, so it excuses nothing |
| `ScriptedReplica` | It drops a write whose caller has gone, and can wait for a parent, lose ticks or diverge | As strict. It drops what a real replica does, and the new faults are off unless a test asks |
| `FailoversInTurnTest` | Its tests of clocks moved to `SkewTest` | Stricter. They moved whole, and gained skews of 1 to 1.6 s. The test of a resting group covers eight moments of the beat, within [the limit above](#two-tests-of-known-issues) |
| `ConsoleDoubtTest`'s failed cancel | Its 503 became `frozen` | It had lost the cancel that finds no leader. That case is back, and must be called a doubt |
| `UnknownVersionTest.aPageOfHistory` | It sealed the page anew before it judged it | It had ceased to check the stored checksum. It now reads the page through the shelf, which must also refuse a later version |
| `ShortOfMemoryTest` at 5 MiB | A node may start and halt, where it had to refuse to start | **It allows a halt,** as 0.2.0's manual does. The halt must lose nothing, which is now asked of every acknowledged instruction, and not of one in a thousand |
| `ShortOfMemoryTest`'s index | 48 MiB of direct memory, not 10 | **No test forbids a halt below 48 MiB,** where [load can cause one](bugs/little-direct-memory-halts.md). At 48 it also demands that another ledger takes work. A run at 10 MiB passed, but earlier ones halted |
| `SurveyTest`'s group with one leader | A foreign disk must be seen to be out of reach, not to be foreign | `GatheredUpgradeTest` demands that `upgrade` refuses one such disk. With two of the three foreign, it refuses until the operator [adopts the data](bugs/foreign-disk.md#data-that-names-no-owner) |

## A cold release

`due-at-once --release --seed 145128103` with no warm-up, on eight cores that other work shared. Every run missed its rate, and none had a trade half done or a party told late. These are the crowds among all institutions:

| Commit | Capacity a second | Crowd | Settled | In |
|---|---|---|---|---|
| `01ac556f` | 29,984 | 149,917 | **89,153** | 15.6 s |
| `01ac556f` | 10,478 | 52,391 | All | 8.0 s |
| `a0f63cd2` | 14,697 | 73,484 | All | 13.2 s |

All three settled 5,600 to 6,500 a second. The crowd is sized by a capacity that varied threefold, and at that rate the first could not finish in its time.
So we think that this is [a slow spell](bugs/slow-spell-refuses.md) and nothing new. That is not proved: 0.2.0 has not met so large a crowd cold, and no run had cores of its own.

## Stray markers

We had guessed that the end of a page cut a marker, and that the next byte completed it. Two runs left 4.7 million markers in their files, and five were nobody's.
All five were in the log, at bytes 4,065 to 4,076 of a page: eleven characters, and the first byte of the trailer. With the trailers dropped there were none.

## Brief outages

Promise 2 excuses only an outage that outlasts the ladder's margins, but both checks excused any. We expected restarts and resends to eat the margin, and they did not.

| Where | What is demanded | Result |
|---|---|---|
| `BriefOutageTest` | Each of the deepest route's seven ledgers is paused, cut off or without power for 3 s from the last cut-off, with the cash root's clocks a second slow | All 21 refunds are in time. An outage of a whole descent is caught |
| The simulator's seeds | Each that demands deadlines ends with an outage of up to 3 s, among 20 hurried trades | No outcome was late |
| The outside check | Only outages near a deadline that add up to over 3 s excuse it. Three of 2.9 s are staged | None was late. One record that had held 13,729 outcomes to their deadline now holds 21,525 |
| Chaos | Only outages in a party's last ten seconds that add up to over 3 s excuse it | None was late |

## One check that changed since

The outside check let a look-up name a leg to come only once it was overdue, and 93 failed it after [decided-lookup-fails](bugs/decided-lookup-fails.md) was fixed.
The API had always promised an answer as soon as one leg is booked, so the check demanded that bug. It now accepts such an answer if the look-up first waited its second for the other leg,
and fails a `not_fresh` once a leg has been booked for 4 s. That finds the bug eleven times in the sample record of 0.2.0.

That was [undone](a-leg-to-come.md) in 0.4.0: no check accepts `locked`, and the sample has its eleven entries again.

## An unheard parent

The simulator gave a ledger 3 s from healing to end its `parent_unheard` alarm, even if the parent had no leader in that time. In seed 70031763 at `94b7cd8c`, only one of the cash root's disks had its newest entries,
so it [waited 3 s for a second opinion](../docs/internals/replication.md) before it gave copies. It had a leader at 3.11 s, and 90 ms later the oracle failed the other root, which asks every 300 ms. No promise was broken.

| Every group is whole | The alarm had to end | It now must end |
|---|---|---|
| Within 1.5 s of healing | By 3 s | The same |
| From 1.5 to 4.5 s | By 3 s, or at once if that had passed | 1.5 s later: a new leader waits a second for its own parents, and is asked every 300 ms |
| Later | At once | By 6 s, or at once if that has passed |

A first proposal waited with no bound, and was turned down. `OracleTest.catchesAParentThatStaysUnheard` fails a silent parent in each row, and bounds each wait.

**Verdict** on `37f4e8c1`, by a checker who did not write it: accepted. The old check was wrong, and the new one is as strict. It noted that a late follower in an unrelated group also buys the time, which is still so.

## A release that reached only failed replicas

The simulator demanded that a funded deal settle if its clients *meant* to send their last request 15 s before the deadline. In seed 80103696 at `94b7cd8c`, a release was tried at four replicas of five in turn,
and each was cut off when its turn came, though never more than two at once. Each answered `unknown_outcome`. The fifth logged it in 12 ms, but 11.3 s had gone and the held transfer had expired, as it must.

Each call now records when it got through: when it first tried a replica with no injected fault, and that was not catching up after its own, or was answered. A deal is excused only if a request got through with under 10 s left,
which is still less than the 15 s that are promised. A request that follows another counts from when that one got through, so a slow answer excuses nothing. No seed's course has changed.

**Verdict** on the first version, `52d79187`, by a checker who did not write it: the old check was wrong, and the new one was not as strict. Both holes are closed, and each has a test in `OracleTest`.

| The hole | The test |
|---|---|
| Any replica that was behind counted as failed, so a bug that left a group with no leader was its own excuse | `catchesASureDealWhoseReleaseMetAGroupThatHadNoLeaderAndNoFault` |
| It added up both parties' lost time, even time that cost the deal nothing | `catchesASureDealWhoseMakerWasStrandedOnlyBeforeItsTakerCame` |

A second checker read this version, `0ef328e4`, and accepted it, with the next section's. It named two narrower gaps, which remain. A replica that a bug keeps from catching up after its own fault counts as harmed for as long.
And a leaderless spell that a bug causes within 1.5 s of a clock's mending lengthens the closing trade's allowance.

**One such seed still fails.** In 81002306 at `d76009a4` a taker tried four replicas of five in turn. Three were cut off or paused. The other was the leader, and was cut off 15 µs after the try, sooner than a packet can travel.
No replica that could commit had the request until its deadline was too near, and each try ended as [the manual allows](../docs/internals/replication.md). The product did no wrong, but the oracle counts that try as through, and has not been loosened.

## News of mended clocks behind an outage

**This is an allowance for the known issue [`closing-trade`](bugs/closing-trade.md), and not the mending of a wrong check.** Once clocks agree and every group is whole, the promise applies, and the refusal breaks it.

The closing trade could already be found too near for 3 s after clocks are mended. Four seeds in 23,000 refused it later than that: 80104759, 80301631, 80306905 and 80310571, at `a539dbcf`.
In three a partition had kept the news from the party's ledger, and in one a custodian that had no leader. Each refusal came within 0.7 s of the end of that outage.

**Verdict** on the first version, `0acfad4d`, by a checker who did not write it: the old check was right, and the allowance was wider than the issue. `ClockNews` now holds it, and `ClockNewsTest` tests each row.

| It excused | It now excuses |
|---|---|
| Any run in which a clock had been mended and a ledger was still widened, so a widening that wrongly lasted was its own excuse | Only a cut or a leaderless spell that outlasted the mending, or began in the 1.5 s that the news takes |
| Either party, for a widening anywhere | Only a party with that outage on its route from the cash root |
| 3 s from when every group was whole | 1.5 s from the end of that outage, as `SkewTest` does |

The four seeds pass on that commit's product. The trade that follows the allowance must settle, and `OracleTest.catchesASureDealThatIsRefusedAsTooNear` shows that demand failing.

## Verdicts for 0.4.0

Six changes of 0.3.0 had no verdict. Each is now judged by a checker who did not write it.

| Change | Verdict |
|---|---|
| `e6d659db`: promise 2 excused slow disks when leaders fail in turn | **Undone.** No check had the excuse, only the promise. The miss is [a known issue](bugs/slow-disks-make-late.md) with its own test, and a new test holds syncs of 100 ms to the deadline |
| `0b391e94`: the outside check accepted `locked` with a leg to come | **Undone,** and stricter than before: the simulator and the harness refuse it too. The sample has its eleven entries, and each doctored record must add to them. A run of groups of three passes |
| The same: a replaced machine comes back from a copy that was taken before `replace` | As strict, and a harder case. A folder that holds the news of its replacement refuses to start, which tests nothing of its peers. The copy does start, and must still show only `probing` |
| `92ed2d29`: `RunbooksTest` waits between its two restores | As strict, and it hides no bug. Without the wait it passed twice, with the ledger out for 32 s. On one core the ledger was out for 143 s: every step of both restores passed, and then seven trades with 60 s deadlines had expired, with neither leg. The test demands that all settle, so it must let them |
| `c3420332`: `EventFollower` ignores a lost page in a dead process | As strict. A simulated process may be doomed to die at a read, after which every read fails, and `DiskShelf` calls that a lost page. It is still thrown if the process lives. A page that is really lost is met again after the restart, since a new replica's events are read from the first |
| `18cdd8db`: nine allowances in `ContestRules` | Replaced, with the rules themselves. See [below](#the-model-of-contests) |

### Groups of five

Five runs of one seed scored 52, 49, 53, 52 and then 54, and no check changed among them. [Their record](outside-check.md#runs-of-030) shows why, and the rig's code agrees.

- Every packet between replicas passes a relay in Python. Groups of five are 65 JVMs, and Linux gave the whole run one share of the processors, beside one for each detached node of other tests.
- In three of the four failures the relays stalled, 13 s in all or over 80 times, and sampling showed them waiting for a core. A stall is a partition that the checker does not excuse. In the fourth only the seven failovers were slow, at a load average of 50 to 100.
- Only checks of time failed: late outcomes, expiries, slow failovers, and reads that were refused for want of a leader. No trade had one leg, and no write was lost.

So the priority loosened no check, but it did change the conditions until the run passed. The failures stand as [starved-hosts-late](bugs/starved-hosts-late.md).
A [run of 0.4.0](outside-check.md#runs-of-040) at ordinary priority starved too, and was stopped. **Groups of five with keepers have not passed,** and need a machine of their own.

### The model of contests

`NaiveAllocator` has replaced `ContestRules`, and [the rules changed](one-allocator.md) with it. We ran both models on the new product, with three bugs put in, and counted the seeds that each failed.

| Product | Seeds | `ContestRules`, where the higher priority was ready | `NaiveAllocator` |
|---|---|---|---|
| As it is | 1,000 | 1 | 0 |
| Funds that a priority keeps are not heeded | 150 | 0 | 49 |
| Priorities are ignored | 150 | 13 | At least 75 |
| Short instructions lose their rank | 150 | 8 | 10 by the order of funding, and up to 7 by other rules |

**Verdict:** accepted, with one check added. Nothing had checked the order in which short instructions are funded, and `theHigherIsFundedFirst` now does.
In 135 seeds the old model also objects that a priority with a late or absent counterparty lost its funds, which the new rules allow. The new model still excuses more than the manual says:

| It excuses | The manual says |
|---|---|
| A block's wait of 2 s for each of its accounts, even behind one absentee | 2 s |
| A new 2 s after any payment from either account | After one to an instruction that had to wait |
| Any wait during a stall and the 5 s after it, even where the route did not stall | Only a stall on the instruction's own route |
| Contest 339: among 40 absentees, a ready payment of priority 8 expires after 3.45 s, and one of priority 0 has taken its funds | The expiry is allowed. That the lower one goes first is not mentioned |

The two agree now. The model starts a wait again only when that account pays one that had to wait. It excuses a stall only on the route of the instruction or of a higher priority. The product passed 600 contests so. The manual has the first and the last row, in its limits and in rule 1.

### Tests that changed with 0.4.0

We read every changed or deleted line of the older tests, the checkers and CI, up to `1344f375`. Those that are not named follow a new signature, word or format, or demand more. Those in bold demand less, because the product now does.

| Check | Verdict |
|---|---|
| `.ci/run` | It drops nothing: each of the old steps is a part, and a module that runs no test now fails. A planted bug's remembered seed still has its control. Four tests that depend on timing now run with nothing beside them, under the same limits |
| `ClientPatienceTest` | As strict. The same delays and limits are in virtual time, and three waits that had only the class's timeout now have limits of their own |
| `BusyClientTest` | As strict: one connection while calm, and four while busy. Its clock stands still, so the connection that asks for a card after 150 ms of silence is no longer counted as the pool's |
| `RefusedMeansNotDoneTest`, `LateCopyTest`, `ClientFailoverTest` | Stricter. Where they demanded a doubt, they now demand a refusal, and deliver the late copy to see it refused |
| `StoredMessagesTest` | Its samples of versions 1 and 2 are gone with their reader. Every one of those messages is in the sample of version 3, and `BusyDayTest` opens each release's outboxes |
| `DeskTest` | As strict in purpose. A refusal is now remembered, so two sections may change. The count of outcomes may not |
| `ProcessMemoryTest`, the old `PageIndexTest` | Deleted with the index in direct memory |
| `HistoryTest` | **Its snapshot may be 8 KiB, not 4,** since it has the newest keys |
| `CsvMeaningTest`, `Sese023Test` | **Two sound files are now refused:** whole amounts before ids that rise by 311, and a wrapper's group called `RoutingInstr`. Each could hide a damaged file, and the changelog says what to do |
| `AbsenceTest`, `OutageTest`, `PriorityTest` | **A priority keeps its funds for under 2 s** for a counterparty that is late or stalled, where they demanded 12 to 20. That is [the new rule](../docs/integrate/liquidity.md#who-gets-funds) |
| `RightOfWayTest` | It had ceased to show that its block gave way at all, and [does again](#restored). Its buyer is now told not to bid, where the ledger had to stop it |
| The simulator's oracle | It passes over the alarm `uncovered`, but demands that each ledger ends covered. It does not judge reads as they stood from just before a disaster, which wait for no keeper |
| `bench --wipe` | It counts late outcomes and does not fail on them, as documented. No other run has that excuse |

### A second reading

A checker who wrote none of them read these changes, from `92ed2d29` to `3c918bcc`, and ran nothing.

| Check | Verdict |
|---|---|
| `RefusedMeansNotDoneTest` | **Weaker, and mended.** No test was left that a row in doubt is counted and gets 504. `aRowInDoubtIsCountedAndAnsweredWith504` demands it again |
| `PageIndexTest` | **Weaker, and mended.** A new key could read a page of the index once in 100. With [a second filter](index-on-disk.md#the-design) it is once in 10,000 again, and the same for any read at all once the filters are in memory |
| `NewLedgerTest` | As strict. Its keepers now run, so that it reaches the same three refusals |
| `NaiveAllocator.theHigherIsFundedFirst` | It only adds a demand. It does not judge equal priorities, or a higher one whose counterparty is late |
| The outside check's privacy | As strict for replicas, and it now searches keepers. A record with no scan of a keeper passes, though the rig always makes one |
| `ConsoleDoubtTest` | As strict. One doubt became a refusal, which is now final. The majority is paused after the page's first read, but still before the file leaves |
| `ProcessMemoryTest` | As strict for the heap. Two cases went with the index in direct memory, and `ShortOfMemoryTest` demands that a million instructions fit |
| `BusyDayTest`, `KnownWaitsTest` | Stricter. The first runs on three releases. The second's two expected failures are plain tests in `BlindLocksTest`, with the same seeds |

### Matching, rebuilding and live upgrades

The same checker read the changes to tests, oracles, planted bugs and searches from `3c918bcc` to `9d090673`, and ran nothing. These were weaker:

| Check | What it let through | Now |
|---|---|---|
| `SimulatedMachine.isCaughtUp` | A replica that served but lacked old postings excused a late deal, and spared its group faults | Mended: those use `isServing`, and so does the count of suspect disks. No seed is known to reach [history-left-at-keeper](bugs/history-left-at-keeper.md), which is fixed and has its own test |
| `DurabilityJudge`, levels | Any higher level that a ledger reported | Mended: none above a release that its machines have run |
| `DurabilityJudge`, hashes | A second matched hash, if an unmatched answer came between | Mended: each is compared with the first |
| `Trust.explains` | One revoked card excused `note_unreadable` at every ledger | Mended: only at those two |
| `TestNetwork.step` | In every test it skipped a shut link, a ledger that did not serve, and an impossible position | Mended: only after a ledger has gone back |
| `MatchJudge` | An expired offer could stay alleged until its deadline | Mended: until 100 ms after its expiry |
| `SeedsTest`, a leg that is handed down | Its new search failed at `LostBooks` seed 329, and passed once it was made to stop sooner | The bug is [fixed](bugs/rebuilt-together.md), and the search is as it was |
| `LateCopies` | It waits up to 6 s for parents to be heard, in all three rounds | Right after the first, since the old check demanded an answer as soon as a parent had a leader. Mended: the other two follow no fault, and no longer wait |

These are accepted. Any that is not named follows a new signature or format, or demands more.

| Check | Verdict |
|---|---|
| `LostBooks`, `RebuildJudge` | They have a network of their own, so older runs excuse no loss. That network has no transcript. It now draws any set of losses, with those of [rebuilt-together](bugs/rebuilt-together.md) |
| `Disasters`, `SimulatedVault` | Harder: a keeper may now be late. The simulated fence syncs at once, and the real one only before later records |
| `TicketTest` | As strict. One row is reversed, because a time now falls on the day that it is written with, and three rows pin that rule |
| `AbridgementTest`, `LateCopyTest` | An instruction expires where it was cancelled, because a cancel now uses up its reference. A new test demands that |
| `ReservationTest`, `MatchedControlsTest`, `NamedPartiesTest` | They demanded answers that were wrong, and now demand the mended ones |
| `OldDirectoriesTest`, `ComebackTest`, `RandomCsvTest` | Stricter |
| `ShutOutTest` | As strict. Its first token never ages, so only the record of it can refuse it |
| `ConsoleDeskTest` | As strict. It waits for the page to show the cancel before it looks it up |
| `PaceTest`, `MarksTest` | The same limits. `MarksTest` makes the call that the loop now makes |
| Two expected failures of restores | Replaced by plain tests in `RebuildTest` |
| `matching.pml` | Three rules and their searches went with the design, and three came. A lone cancel is a fault once the other side is matched |
| The keeper's search without `OWN_TURN` | It must still fail, and now meets two histories before a stale read |
| `Introductions` | It plans a change of cards again after `card_revoked`. One that never succeeds still fails the run |
| Refitted planted bugs | Each plants the same bug |
| `RunbooksTest`'s current backup | Its trades expired in two runs of CI, after the runbook gained three commands and a restore began to listen for 3 s. Those commands now have their own test, and this one runs alone with the same limits. Its checker found that slightly easier than before, since it has no load beside it |

### Flat accounts and one budget

Their author made these changes, and no checker has read them yet.

| Check | Change |
|---|---|
| `UpgradeTest`, `RaisedLimitsTest` | Accounts count less, so one sample is over half of its limit and not 78%, and the other test opens 15,000 and not 10,000 |
| `AbridgementTest` | It takes the least of four runs, since the second still loaded classes |
| `MemoryDisk.flipBit` | It changes the file in place, as rot does. It had replaced it, under a shelf that now keeps it open |
| `MemoryBudgetTest`, `MemoryLimitTest` | The cases of `ProcessMemoryTest`, `HeapClaimsTest` and the squeezes, with the same figures |

### One line, sought legs and one memory budget

A third checker, who wrote none of them, read the changes from `e1188496` to `7df6eb84`, and ran nothing. **These are weaker, or unproved:**

| Check | What it lets through | What would restore it |
|---|---|---|
| `PacingTest`, time | After a queue, an urgent sale may be refused for 16 s, not 0.5. Pacing may wear off in 18 s, not 3. Bids for absent sellers have 5 s, not 1.5. A buyer and an internal trade have 3 s, where they settled at once | **Restored.** The old waits are back, and the product now meets all but the 1.5 s, which is [expected to fail](bugs/overload-waits-longer.md) |
| `PacingTest`, workload | Two cases put 600 absentees ahead of a buyer, not 1,000. Sales whose buyers stay away have no upper bound on their room | **Restored.** Both offer 1,000, and the old bound of 64 is back. That all 1,000 and the buyer are taken at once is [expected to fail](bugs/overload-waits-longer.md) |
| `OverloadTest` | Eight seconds' work may be open, not three, though the root is still held to three. The new cases by name demand 60 or 75% of capacity at three bottlenecks, where tickets must reach 90% | **Restored.** Three seconds and 90% are both [expected to fail](bugs/overload-waits-longer.md) |
| `RebuildTest`, by name | No case releases a held look-alike and sees it settle, or shows that the opposite side is not held | Restored: both are in `RebuildByNameTest` |
| `RebuildJudge` | It takes what a party paid from that party's ledger, and not from its order | Restored: it uses only orders. A buyer by name pays its seller's amount, since two deals can swap partners within the tolerance |

These are accepted. Any that is not named follows a new signature or format, or demands more.

| Check | Verdict |
|---|---|
| `MachinePlacementTest`, `PackingTest` | As strict for the new rules. Seven leaders over three sites make 10.5 over two, and the sites are now demanded too |
| `ForgottenFundTest`, `RestoredTogetherTest` | Stricter. The ledger must name the missing fund, and wait for an operator. The second now has a keeper, so it does not cover an institution that never had one, which [now admits no fund](bugs/forgotten-fund.md#cost). What is left has an expected failure again |
| `RebuildTest`'s other cases | As strict. A copy must be answered as settled, and must not pay again |
| `NightShift`, `LostBooks`, `SeedsTest`, `BadPostman` | Harder: any set of losses, an audit, less help from operators, and forged addresses. Nothing may stay held |
| `LoadModel`, `WriteTest` | The model screens purchases, as a replica now does. The spike is larger, and still exactly one sale is refused |
| `RandomCsvTest`, `DamagedFileTest` | As strict. They assume that a longer account exists, and a test of the server has both cases |
| `aRevocationByNameAloneSparesTheNextCredential` | As strict. Only its first credential is issued otherwise, since the same request is now a copy |
| `ByNameTest`, `AbridgementTest` | The same demands. One waits for the buyer's ledger, and the other takes the least of four runs |
| `PageIndexTest` | Stricter, by a hundred times |
| `MatchedControlsTest`, `matching.pml` | The seller now waits where the buyer did, and each rule has a search that must fail |
| `ProcessMemoryTest`, `HeapClaimsTest` | Every case is in `MemoryBudgetTest`, with the same figures |
| `DatedTrades`, `RulebookTest` | As strict. The cash root must now hold the list of instruments too, and a kind is spelled as a desk would spell it |
| Sixteen refitted planted bugs | Each plants the same bug |
| `SimulatedClients`, `LargeLedger`, from `3c918bcc` | The lines moved to `Instructing` and `Checks`, with every demand. A control may be refused in two new cases, which need an amendment or a revoked card |
| `ContestRules`, `ClientPatienceTest` | Both were cut before `3c918bcc`. The verdicts above stand |

Four bugs are said to have no fix:

| Argument | Verdict |
|---|---|
| [cut-quantity-instructed](bugs/cut-quantity-instructed.md) | Sound, since the two files have the same bytes. "It cannot settle" was too strong, and is gone: a counterparty that has not instructed can accept the allegement, cut figure and all |
| [takers-date-unknown](bugs/takers-date-unknown.md) | The answer is missing, and no longer wrong. **"No fix" is shown only for `tw1.` tickets.** The page's own sealed note would serve new tickets between institutions. It has since been built |
| [old-directories-unnoticed](bugs/old-directories-unnoticed.md) | Sound if nothing may leave before an answer. **It is a choice of speed,** since waiting for the next tag would close it while the referee is up. `Retractions` also leaves out a revoked card, an amendment, a rejected approval and a suspension, each of which withdraws something. Since mended: everything waits for the next tag |
| [notes-show-lateness](bugs/notes-show-lateness.md) | Sound for prompt trades, and promise 6 already stated that limit. It did not cover the 0.50 of purchases that wait for the counterparty. That [proved to be 1.00](bugs/notes-show-lateness.md#which-side-was-late), and now has its own argument and expected failures |

### Restored

These were found weaker above, and have been restored. Each was seen to fail on a planted fault. No checker has read the changes yet.

| Check | It now demands | The fault that it caught |
|---|---|---|
| `ShortOfMemoryTest`, at 5 MiB | Connections use up the direct memory, every process halts, and nothing acknowledged is lost | A process that logs the error and runs on |
| The audit of a link that was cut | An export says how far back either end went. Up to there the two positions must agree, unless the settlement was sent again after a cut | Any position will do |
| The audit of debits in suspense | A false amount or hash fails. Forging more lists found [three bugs](bugs/audit-trusts-suspense.md) | The amount and the hash are not compared |
| `RandomTerms` | It draws a taker that names only the maker. That must get `TAKER_UNNAMED` where the rule applies, and settle elsewhere | `take-a-ticket-unnamed`, at seed 3 |
| `LateCopies` | No time to recover, in the rounds that follow no fault | A root that cannot hear the other in the second round |
| `TwoDesksTest` | 15 rows of one desk's 20 keep their allegements, and all of the other's | Every allegement resembles the desk's own |
| `UpgradeTest` | Over 800 KiB of 1 MiB, with 12,500 accounts that 0.1.0 wrote | The old sample |
| `RightOfWayTest` | The block does not lock at once | Blocks never give way |
| `mailbox.pml` | Only the side that was rebuilt may hear a body again | The other side takes a repeated call's body. The old model passed it |
| `Score.best` | The last note is left out only for `PROMPT` | The product's own 0.50, which is an expected failure |
| The searches of rules 3 and 15 | [Both hold](who-decides-a-trade.md#the-large-searches-of-040) | None was planted |

### Slow syncs, rebuilds and the wider outside check

A fourth checker, who wrote none of them, read the changes from `5dfc8be4` to `422dd3ca`, and ran nothing. **These are weaker, or unproved:**

| Check | What it lets through | What would restore it |
|---|---|---|
| `NightShift.fundWhatWaits` | Where a run used to fail for a leg left in suspense, the root now pays its owner, and the wait starts again. Nothing checks that the leg is a debit, that its account is short, or that a lost internal trade explains it. A ledger that retries only at the next credit would pass | Pay only a shortfall that the lost trades add up to |
| The outside check's wipe | After a wiped ledger froze beside a rebuilt one, the run [stopped drawing that pair](outside-check.md#with-trades-by-name-disasters-and-upgrades). The fault is new, but its workload changed after a failure. A rebuilt ledger is also spared all later strikes | Draw the pair, demand the freeze, rebuild both and judge |
| `OverloadTest.norDoSlowerOnes` | It stopped being an expected failure, but its model now logs a sync time. That is fair for disks. The old case, with commits as slow for another reason, is no longer run | Run both |
| `TimingLeakTest`, and its rig | `NOTES` in the cash tree is now an expected failure. The old demand survives in `butTheCreditsDoNotTellThoseApart`, so no check is lost, but the product is shown to leak | Nothing in the test |
| `CoverTest` | An uncovered ledger whose referee is away had to serve a write. It must now answer that the outcome is unknown, until an operator vouches. That buys safety with availability. The known issues name such a stop only after a restart | A known issue, with the old demand as its expected failure |
| The outside check's sound replica | It is right to date soundness from a reply. But a replica that is slow to give its first reply is now excused for as long, and the limit of 60 s still counts from the request | Count that limit to the reply too |
| `Faults.isHarmed` | A healed machine that stops serving is excused until it has applied what its peers had, though it has served since. The excuse has no time limit of its own | A limit |
| `SimulatedCall` | A call that is put off now returns to the same replica, with less patience. So fewer retries meet a sick one | Draw both ways |
| `SeedsTest` | The expected failure at seed 70288 was deleted, and not made a passing test. `StaleAllegementTest` stands in for it | Keep the seed |

These are accepted.

| Check | Verdict |
|---|---|
| `HostProcess` | Milder, and changed after two fault tests failed, but the model was wrong. Slow disks used to be synced on the loop at their stated time, and the move beside the loop would have made them up to ten times slower. They have that time again, plus at most 18 ms. Sound disks take as long as before. No slow disk now varies widely from one sync to the next, which the rule about one jump needs to meet |
| `PacingTest`, with `norAfterALongStall` | Stricter. That case offers 1,000 and demands that over 600 are taken, which is still short of the original 1,000 |
| `OverloadTest`'s other cases | The same limits, and more cases |
| `RebuildJudge` | Stricter. It takes amounts from orders |
| `RecoveryJudge` | Unchanged |
| `MatchJudge` | As strict. The wider tolerance is the manual's, and applies only to amounts that seeds did not draw before |
| `ConservationJudge`, `TermsJudge`, `OutcomeJudge` | As strict. The one new excuse is for a refusal that `TermsJudge` now demands |
| `PauseTest` | As strict for the new rule. Only a sale that is itself urgent must now cut its pause short, and the other three cases must not |
| `AgreedTermsTest` | Stricter. The issuer must learn the date, though it may wait for it. Only a held sale must still say that it is unknown |
| The pause turned off for fails | The check is new, and only its own accounts are affected. It does not show that a fail settles under the default pause |
| The older outside checks | Their allowances are tied to new work: trades by name, cards, amendments, a rebuild's `frozen` and forgotten credentials, and 2 s of reads in each upgrade. Those 2 s begin at the first failed read, whatever its cause |
| `ShortOfMemoryTest`, `TwoDesksTest`, `UpgradeTest`, `RightOfWayTest`, `RandomTerms`, `LateCopies` | Restored, as the table above says |
| `RebuildTest`, `StolenTimeTest` | Their cases moved. Only names and lines were compared, and the rewritten cases in which every ledger forgets the cash were not followed |

`GazetteTest`, `ForgedJournalTest` and the models were not read.

Three [known issues](../docs/start/known-issues.md) have no expected failure, and each says so: [paid-fund-told-gone](bugs/paid-fund-told-gone.md), [lost-site-tells-late](bugs/lost-site-tells-late.md) and [slow-syncs-expire-trades](bugs/slow-syncs-expire-trades.md).
**In the first, an honest fund pays and is told that no shares will come.** Two more rows are covered in part: [starved hosts](bugs/starved-hosts-late.md) share another issue's test, and [the auction's](bugs/auction-by-name-collapses.md) shows only the first stall.

[The promises](../docs/start/promises.md) became weaker in these ways:

- A file with no total that is cut inside its last quantity instructs the cut figure.
- A funded trade can lose its funds to others, or wait behind them.
- The pause hides almost nothing in the 30 s before its last 10.75, if urgent instructions wait for many times its proceeds.
- The pause is cut short for an urgent instruction that it holds back.
- A parent that times notes sees which side was late. It had seen only whether the trade was prompt.
- A neighbour trusts a revoked certificate until a sound process tells it.
- For machines that all go back, the page no longer says that a parent's link freezes the ledger and that children's links are shut. It also names a vouch as a way to hide a loss. That limit is otherwise narrower than before.

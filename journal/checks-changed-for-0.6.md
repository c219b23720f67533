# Checks that were changed for 0.6.0

[Epochs](epochs.md), the new rules for cards and for reopening, and link level 3 changed many older checks. A check may be replaced only by one as strict, or deleted only if its rule is gone.

These verdicts are a model's reading of the diffs from `6aef3980` to `efbfb646`, and from `209e52e2` to `fa25cf80`. A second model read from there to `71504c66`. Neither wrote any of those changes. They ran only what is [listed below](#what-was-run). "Scripts" are tests on real processes that are kept outside this repository. The changes since `eecf645c` have [a section of their own](#the-smaller-core), and so have [those since `b206a44f4`](#the-last-changes). A remedy has not been applied unless its row says so.

## Weaker

### The product guards less

| Check | What it now lets through | Remedy |
|---|---|---|
| Script `cancelled-purchase-takes-legs`, `QuarantineTest`'s rivals, and the simulator's replaced instructions | The cancelled purchase used to come first, and did not settle. Now it is claimed last, or never. `ClaimTest` claims it first again. It still takes the legs if the parent lost the same span, or 0.5.0 made the lock | That part is [an open bug](bugs/first-claim-takes-legs.md), with an expected failure. The script now claims in both orders. The simulator still does not |
| `PactTest.oneThatHasPledgedWaitsForItsPartnerOrAnOperator` | It is new, and demands a stall that 0.5.0 did not have. If two replicas make [a pact](pact.md#the-price) over one that lives, and one of them dies before the third is heard again, two live replicas of three wait for a vouch | Half done. A pact now needs a refused call, and not only a closed connection. What is left is [an open bug](bugs/pact-outlives-partner.md), with an expected failure |

### The check sees less

| Check | What it now lets through | Remedy |
|---|---|---|
| Script `cancelled-sale-takes-guess` | The cancelled sale is now claimed last, so a fault in the other order would pass. There is none today: claimed first, it got `not_found` | Done. It is claimed both before and after the other |
| `RunbooksTest`, two restores | Waiting trades had 60 s, and have the test's whole 300 s. The old limit also timed a dozen JVMs' starts, which nothing promises. But a ledger that takes minutes to go on after its restore now passes | Keep 300 s, and demand that waiting trades settle within 15 s of the ledger's reopening |
| `Trust.explains` and `NightShift.EXPECTED` | `unproved_start` is excused in every seed. Seeds had just caught a false one, and the commit that mended it added the excuse | Excuse it only at a ledger whose replicas have all restarted |
| `LostBooks`: a root on old disks | Such a root may answer old requests before its rebuild, if its disks lack no answer. The excuse is left for a root that [no child could show a seal](root-seal.md#what-is-left). Any cut link, killed leader or lost neighbour counts, even if another child could speak. A false outcome still fails a seed | Ask whether the children that saw the settlement could speak. The known issue has an expected failure again, in `RestoredTogetherTest` |
| `LostBooks`: bookmarks | Half its seeds had none, so old disks served until a link gave them away. Now all have them. An excuse went too, but that way into a rebuild is drawn far less | Draw it again, and excuse only the answers given before the loss was noticed |
| `LostBooks`: a second loss | A ledger that was once restored always comes back from a backup the second time, never from old disks or a late keeper | Draw those too |
| Pinned seeds 260, 329, 338, 70288 and 7003562 | The draws have changed, and again with slow keepers and each host's load. So they may no longer reach the bugs that they are named for | Plant each old bug and pin a seed that catches it, or write the case out |
| `ChannelTest`'s property, and two of its cases | It no longer rotates cards, and a rebuild may restart a pair any number of times. `TrunkTest` rotates, but demands only that all arrives in the end | Rotate again, demand order and no repeat between restarts, and bound the restarts |
| `FundsMailTest`'s property | It waits 300 ms after the cards are exchanged, so no parcel overtakes a JOIN | Drop the wait, and allow that one restart |
| `QuarantineTest.theAlarmOfARestoreUnderTheLastReleaseIsNoQuarantine` | Deleted, though `OldQuarantine` still has its rule. A mistake there would end the open work of books from 0.4.0 that bear an old alarm | A case in `OldQuarantineTest` |
| Privacy's twin runs | A packed loop's beats and naps follow the machine's load. The simulator draws that load at random, so that it never depends on the work. The twins therefore cannot show whether two splits cost enough to move a beat | Measure it on real processes, with two splits on a packed loop whose machine is over 55% busy |
| `ChannelTest.aFullQueueSaysSoAndALongRunCostsFewExtraNotes` | It failed with wide notes, and got more time. A sender had to hear of all its room within 300 ms, and now has 1.8 s. The bodies must still arrive within 300 ms | Demand at 300 ms that all but the last 64 are acknowledged |
| `MatchedControlsTest.aSaleThatBothCancelledAcrossANewCardIsNotGivenToTheNextPurchase` | One custodian is held at level 2, so that the test can come between two bodies. Nothing runs the case on a route of level 3 | Run it at both levels |
| `SlowParts` and `SlowPartsTest` | Both are new, and were loosened after they failed. The stage allows a wait of 10 s for 5, since thin links at every leader gave 6.7 s. The test bounds the median of 20 waits, and not each. Deadlines and settlement are demanded as before | Allow 10 s only for that fault, and bound every wait that avoids the slow follower |
| The simulator's load | It draws only `fullPercent`. A host with fewer than eight ledgers that are not funds now reads `busyPercent`, which is always 0 there. So no seed stretches a distant leader's beat on such a host, and only packed hosts still nap or change their shared beat | Draw `busyPercent` too, and count the seeds that have a packed host |
| The simulator's pledges: `Wires` | Only a host that is down refuses a call. So seeds no longer make a pact over a replica that stayed up, which is the case that most tests its safety. `pact.pml` and `PactTest` still do | Draw false refusals, and excuse only the known stall |
| `RunbooksTest.vouch` | The missing replica is paused, where it was killed, since a pact left nothing to vouch for. The vouch is judged as before. But the refusals of `restart` and `upgrade --cancel` are now seen only beside a silent replica | Ask both again after the kill at the test's end |
| The outside check's `final_means_over` | It was changed after seed 814628734 failed, and the check was wrong: the manual says that a period which begins or ends in a lost span stays provisional. The excuse is no wider, and `NeverFinalTest` bounds it. But it takes the span from the ledger, and does not demand that such a period is provisional | Demand that, and compare the span with the time of the wipe |

## As strict, or stricter

| Check | Verdict | Why |
|---|---|---|
| Scripts `resent-cancel-comes-too-late`, `resent-release-lifts-rebuild-hold`, `refused-move-books-after-accounts-file`, `rerun-command-trades-twice` | Stricter | Each old request must get `books_lost`, and nothing is paid though the ledger is resumed |
| Scripts `restore-drops-four-eyes`, `restore-trusts-revoked-card`, `suspended-child-delivers`, `paid-fund-gets-no-shares` | Stricter | Nothing may act before `resume`. The last must now settle |
| Scripts `old-approval-revives-token`, `second-restore-books-twice` | As strict | They write in the new epoch, so the epoch cannot pass the test for them |
| Script `resent-move-is-refused-for-good` | As strict | The same books are demanded, and an empty suspense. The moves are now entered anew |
| The other scripts that restore | As strict | Only flags, `resume` and the epoch. One accepts `lost` beside `held`. Those of slow networks got only the flag |
| Script `released-payment-locks-for-revoked-firm` | Stricter | The original demanded that the old payment pass to another owner, which is now forbidden. It demands no lock, one payment to the true firm, and all three balances |
| `bench --wipe-keeper` | Stricter | Every old request must get `books_lost`, and every settled trade with another ledger must be claimed. `lost` is allowed only at the wiped ledger. `BenchCommandTest` still demands that all settle |
| The outside check's last stage | Stricter | Nine checks for four, each with a spoilt record that it catches. A neighbour is wiped too, and every ledger's suspense must empty |
| Its main stage | As strict | `books_lost` is excused only for a write with no epoch at a rebuilt ledger. Look-ups have 5 s again |
| `OldRequests`, `Claims`, `HeldTrades`, `RebuildJudge` | Stricter | Every request comes again, in any order. `hadLockedBy` and `wasMendedByLostBooks` narrow only new demands. The second excuses [an open bug](bugs/parent-rebuild-sets-child-back.md), and should go with it |
| `MatchJudge.judgeExpired` and its count of skipped pairs, `Disasters`, `DeafLeader`, `ClientTraffic` | Stricter | New demands and new draws. The old draws stay, in half of the cases |
| `Campaign` | As strict | It limits events and processor time, in place of real time |
| `planted/check` | Stricter | A bug counts only if it breaks the promise that its patch names. Its seeds are aimed, so it no longer shows that plain seeds would find it |
| The schedule of `.ci/run` | As strict | Every test class ran. The last share of `cli` takes all that the others leave, and a part that runs no test fails. A search of the model is cached by its text and its tools |
| `.ci/check-switch` from 0.5.0, and its lost sales | Stricter | A new release to start from. The sales must be refused, and then claimed. The order of allegements is no longer compared |
| `.ci/check-switch`'s path for cards of 0.4.0 | As strict, once mended | It asked the new build whether to be lenient. Since `8e04a959` the old release's version decides, and the build must agree |
| `Trading`, the load of the live tests | As strict, once mended | It retried `books_lost` in every test. Since `8e04a959` it fails if the books name no loss. It tells that by the message's words |
| The order of the simulator's claims | As strict | The desks were changed after seed 9700041 failed, but so was the runbook that they follow. No limit or oracle changed |
| `UnprovedReadsTest` | Stricter | It calls each endpoint by its own method, and covers one more |
| `matching.pml` | As strict | A denial is excused from one line, and judged by a new one |
| `RebuildRunbookTest`, `ConsoleSuspenseTest`, `DisasterTest`, `ForgottenFundTest`, `KeepingTimeTest`, `CardsTest` | Stricter | The old assertions stay. The first has 480 s for 300, and many more steps |
| `ConsoleControlsTest` | As strict | Attempts last ten minutes, so that a click cannot miss one. It tests the page, and asserts the same |
| `OverloadTest`, `OverloadByNameTest` | Stricter | Each expected failure there has a bound beside it |
| `AmendmentsTest`, `MatchedControlsTest`, `DeskByNameTest`, `Sese023Test`, `LookUpTest`, `MarksTest`, `ReleaseIT` | As strict, or stricter | Expected failures became plain tests, or a demand was added |
| `PaperTrail` | Stricter | It lost 340 lines to `RandomDeals`, `OldRequests` and `Claims`. Refused moves used to go again last, or never. Now every request goes again in any order, and must get `books_lost`. Each first answer is still judged. A lost move need no longer be booked in the end, since [that rule is gone](#the-rule-is-gone) |
| `Resending`, in `bench` | Stricter | `DeskAfterLoss` replaces it. The old one sent again only what had been accepted, and threw on any other refusal than a late one. The new one sends everything, demands `books_lost`, and throws if a settled trade with another ledger cannot be claimed. A move that enters an internal trade anew must now book. A forgotten instruction that is too late to enter anew ends as `lost`, where it was `expired` |
| The other tests of rebuilds, `Rig`, `TestNetwork` | As strict | They claim where they sent again, and demand the same balances |
| `ClaimTest`, `RebuildByNameTest`, `RebuildTwiceTest`, `DeniedMatchTest`, `RestoredTogetherTest`, three cases of `OverloadTest` and `OverloadByNameTest` | Stricter | Expected failures became plain tests, with their loads unchanged. Two of them demand `in_suspense` under another refusal's name, or in place of the wrong `not_found` |
| `MatchJudge.judgeCancelled`, `MatchJudgeTest`, and `LostBooks` after both roots were lost | Stricter | Two excuses went with their bugs |
| `RebuildJudge.hadLockedBy` | As strict | It was changed after seed 109 failed, and the oracle was wrong. A keeper may hold an entry that no replica had applied, which it allowed only for trades. A move is excused only if it finished before the blow |
| `Disasters.failKeeper`, `SimulatedVault`, `OneWayWire`, `HostProcess` | Stricter | New faults, and none went. Each older fault of a keeper is drawn an eighth less often |
| `CoverTest`'s count of swaps | As strict | 200 for 50, by the new beat. It is still exact, and equal with and without work |
| `PaceTest` | As strict | A load of 79% gives the old beat, and the same counts are demanded |
| `LevelsTest`, `SwitchTest` | As strict | The same demands, one level higher. One case now switches to the first level in earnest |
| `TradeTest`, `BidTest`, `Office` | As strict | They pass over SPEAKS, and demand the same other messages. `TradeBudgetTest` would count one that came with every trade |
| `TrunkTest.aBoxDoesNotShowWhenItsPairLastSpoke` | As strict | Eight floods make about as many notes as one did |
| `LostRowsTest.aReferenceIsNoFormula` | Stricter | It expected the bug. The file must still be guarded, and must now read back the same |
| `holding.pml` | Stricter | Any number of restarts, for one. It now assumes that a starter rejoins at the newest term |
| `mailbox.pml`, `keeper.pml` | As strict | Every older search stays, with the same verdict. `mailbox.pml` has the new rule for grants, but not the gathering of bodies or the prompt answer to 64 |
| 21 planted bugs | As strict | Each follows its code, and plants the same fault. `lock-while-held`, `decline-while-paying` and `take-notes-in-any-order` were written anew. Two others have new seeds |
| `bench` | As strict | No check changed, and it keeps the logs of more runs. Its driver has 16 batches in flight for 2, and its warm-up has changed. So compare builds only under one driver |
| `race` | As strict | It compares the same outcomes. Its times now leave out the collector |
| `RunbooksTest`'s warning, `SweepTest`, `BookTest`, `RanksTest`, `ScriptedReplica` and other fixtures | As strict | Only words, signatures and packages |
| Four cases of `LevelsTest` | As strict | Each trades after the upgrade, since an idle link no longer carries an offer. No assertion changed, and a new case demands that silence |
| `FilesTest` | As strict | It demanded `UNKN` for an instruction that said `TRAD`, against the manual. It now demands `TRAD`. `UNKN` is demanded of an instruction with no type, though in a sese.024 and not a sese.025 |
| `OracleTest.catchesAnAnswerThatNoMajorityHasSynced` | As strict | It tests the oracle. Longer segments keep the wiped followers from halting first. The seed, the 100 ms and the promise are the same |
| `RestoredTogetherTest.reopen` | As strict | It sent two requests and awaited one, so a payment could meet a ledger that still drained. It now awaits both. No seed or assertion changed |
| `PactTest`'s kills, and two of its cases | As strict | They also report the refusal that a pact now needs. No assertion changed, and a new case demands that a hang-up alone binds nobody |
| `bench --wipe-keeper` in a short run | As strict | The moment of the keeper's copy was moved after `BenchCommandTest` failed, and [the rig was wrong](bugs/wipe-keeper-loses-nothing.md#a-race-in-the-copy). The ledger loses at least as much, and all must still settle. Only a longer run can now leave an open instruction in the old books |
| The outside rig's `_ask` | As strict | It passes over a warning before the JSON. An answer with no JSON is still a failure |
| `trade-budget.txt` | As strict | Its rises have [their own verdict](meter.md#verdicts-on-raised-budgets). There is still no slack, and every budget for allocation fell |
| The shares of `.ci/parts.py` | As strict | One more share of `cli`, another order, and more cores for `ledger`. No part went |
| `TableTest`, `PaceTest`, `PeerNetworkTest` | Stricter | Only new demands |

## The rule is gone

| Check | The rule |
|---|---|
| The rest of `QuarantineTest`, `DoubtfulMovesTest`, `DoubtfulCancelsTest`, `LostRefusalsTest`, `RebuildNewTriesTest`, one case of `OldBooksTest`, `resend.pml` | An old request is judged again. So the simulator no longer demands that a lost move is booked in the end |
| Most of `RebuildOpenMatchesTest`, `lost-match.pml` | A lost match comes back |
| `LostControlsTest`, `EarlierReleaseLossTest`, `NightShift`'s ban on a needless drain | A ledger guesses whether it has lost a restriction. The opposite is demanded now |
| `OldCardsTest`, `loans.pml`, cases of `TrunkTest`, `FundsMailTest`, `CardLineageTest`, `NamedPartyTest`, `FullTablesTest` and `OverloadTest`, and `RandomCards`' old cards | Trades go by name under cards of 0.4.0 |
| Most of `TakersDateTest`, `dates.pml`, a case each of `AgreedTermsTest` and `DatedTrades` | An issuer learns its taker's date. The refusal in its place is tested |
| Cases of `OrderCodecTest`, `NamedPartiesTest`, `DatesInZonesTest` and `.ci/check-upgrade`, and `SpacedReferencesTest` | A copy of a request that 0.4.0 or earlier took gets its first answer. It is now refused, and the changelog gives the step |
| Cases of `MatchingTest`, `DeskByNameTest` and `ConsoleMatchingTest` | A desk sees a near miss, and buyers stop bidding when sellers are late |
| A case of `IsoLinkTest` | A file may not mix instructions and cancels. A bad instruction must still stop the whole file |

## The promises

Up to `efbfb646`, none in `docs/start/promises.md` became weaker. Two are stronger, and one limit went with the quarantine.
The page lacked two new limits, which it has had since `f41d60334`: what was open in the backup ends as `lost`, and an instruction that waits for its claim has no deadline.

Since then promise 3 allows more restarts. Two others lost something, and have most of it back:

- **Privacy.** Response time hinted at how busy a ledger's machine is. Now only [a packed loop](tempo.md) shows more than in 0.5.0. The page on replication says so, but the promises do not. Nobody has measured how much it shows.
- **Promise 2.** The pact's stall, above, is narrower and is a known issue. Promise 3 now counts the third replica as failed until the pact has ended.

Up to `fa25cf80`, the known issues gained no row in place of a fix. Each reworded row is narrower than those that it replaces. By `71504c66` they had four more rows, for faults that are still open. One of those [gave a party both legs](bugs/old-books-outlast-their-parent.md), and has since been mended.

## What was run

| What | Result |
|---|---|
| Both `cancelled-` scripts with the cancelled one claimed first, once each, on a package of `3f4b1993` | The purchase's shares went to the wrong account. The sale held |
| The new `released-payment-locks-for-revoked-firm`, once, on 0.5.0 | It fails there, with 14 attempts, so it still shows the old bug |
| The test classes of `3f4b1993` against the logs of one whole `.ci/run` | All 422 ran. The three `WriteSamples` are tools, and did not |

Every other verdict is from reading alone. No other replaced script was seen to fail on its old bug. The changes to the outside check's main stage were only read, and their author had not run them. Nothing was run for the diffs from `209e52e2` on.

## The smaller core

A third model read the diff from `eecf645c` to `8e9f676d`, which also brought parts, dividends and reallocation. It wrote none of those changes. No test class was deleted, and `trade-budget.txt` did not change.

### Weaker, and put back

| Check | What it let through | Now |
|---|---|---|
| `OverloadTest.threeTimesTheCapacitySettlesAtCapacity` | It failed where turns are long. So in all three cases the lightest seller no longer had to settle a larger share than the heaviest. New bounds covered the other sellers | Both are demanded. Long turns give 25% against 28%, and are [an expected failure](bugs/overload-waits-longer.md) |
| `FloodTest`'s last retry | The new sale that must be taken got a later deadline. One with 3.25 s left used to be taken, and is now refused | The old case was put back as an expected failure. It has passed since `30d361b4c` |
| `HistoryTest`'s snapshot | Its limit rose from 8,192 bytes to 9,000 when it reached 8,220 | 8,192 again. It is now 7,901 |
| `SeedsTest.aRebuiltBankAgreesWithItsParent` | Seed 162 was deleted when its bug was mended, and two scripted cases took its place | It is back, and passes. Its draws may no longer reach that bug |
| `InstructionFieldsTest`'s form | A field could be missing from the form's script if the reallocation's had it | Only `reallocation` is sought there |
| The outside check's `work_crosses_each_record_time` | It is new, and was loosened when a wiped depository left no trade near one record time. Work after a record time then counted however late it came, even after the payout | At least one record time must have trades and moves within 14 s on both sides. Each should, so move the wipe. Done: [the depository's wipe has a record time of its own](outside-check.md#the-features-of-060) |

### The product guards less

| Guard | What it lets through | Remedy |
|---|---|---|
| A rebuild's test that a payer can pay | It was dropped for vouchers. Two children that invented a transfer gave one of them 1,000,000 vouchers, though no action had been announced. The same lie in shares gave nothing | Half done in `8e9eafdf`, which bounded the gain by what is left to pay. Since [mended](bugs/liars-take-unpaid-vouchers.md) |
| Rule 12, and the comparison that ends a rebuild | They leave vouchers out. Rule 12 does so for good on a link that has once been restarted, so a later difference there raises no alarm | Leave them out only until the proceeds have been credited again. That has been done for rule 12, and not for the comparison |
| Checksums of postings | Those that wait for [their thread](threads-under-one-log.md) have none, for up to 32 entries and four batches. They used to have none only within a command | Damage there reaches one replica's page. A quiet ledger's last few can wait for long, so write them when it falls idle |
| Privacy of an institution's own work | [Whether a leader is working](steady-leaders.md) went by all its entries, moves among them. That decides when it hands over, which its parent sees | Mended in `252b1103`, with `WorkingInstitutionTest`. Only a parent's messages count |

### The check sees less

| Check | What it lets through | Remedy |
|---|---|---|
| `RebuildFixture`'s liars | Their pages were all worded at level 2, so nothing that a liar said was [booked in step](rebuilding-in-step.md). `RebuildLiarsTest` now runs at both levels, but each liar has only one page | Lie in a later page, and about how far a page is complete |
| `ShortTrades` across a loss | Seed -6 failed because its operator ruled on a lost amount before the seller had claimed, against the runbook. The workload was changed, and not the operator. Amounts now differ in only 40% of these seeds, and none of those loses the cash root | Done. [The ledger refuses such a ruling](bugs/ruling-books-buyers-amount.md), and both are drawn again |
| `JournalJudge`, in the stages with dividends | While a parent owes vouchers, no asset of that child is reconciled with it | Leave out only the vouchers |
| The simulator | It writes no posting behind a loop, and still draws no `busyPercent`. So no seed has a crash with postings queued, or a leader that moves for load. The ledger's twins write late, but on one thread | Draw both |
| `ApiRig` and the replica's `Machine` | All their tests now have a spare core, which most processes lack. Live tests and half of the simulator's hosts run without | Run some both ways |
| `OverloadTest`, floods by name | Their bounds are still 60 and 75% of capacity, so all of the gain could be lost unseen | Raise them |

### As strict, or stricter

| Check | Verdict | Why |
|---|---|---|
| `ConsoleViewsTest`'s overdue trades | As strict | The test was wrong. The manual says that a fresh look-up of a trade whose cash is booked says `settled`. Each branch now also forbids the other's words, and the test still ends only on an undecided lock |
| `ShortTrades`, `Dividends` and `Rolls` wait for recovery | As strict | Seeds 5092, 5121 and 134 were judged before a parent that had just come back could be asked again, which takes up to 300 ms. These stages now wait as `SeedRun` and `LateCopies` always have, for 1.5 s once the groups are whole |
| `LoadModel` | As strict | It feeds the rule a host's wait, as the product does, though no longer the age of a long backlog. No load, seed or capacity changed, and every case of the overload tests is still there |
| `bench`'s audit with `--no-ids` | As strict | The check was wrong, since such a seller may settle with another trade's buyer on equal terms. Those are counted together, and each balance follows its own side's answers. Other pairings are judged as before |
| `RebuildSweepsTest`, and `RebuildTest`'s heap | As strict | They measure the largest entry, and an institution. The ratio is the same, hubs and roots have a test that passes, and what is open is expected to fail |
| `RebuildJudge`, `NightShift` and `LostBooks` with dividends | As strict | The excuses apply only in the new stages, where `DividendJudge` takes those assets. Suspense must be empty at the end |
| `DurabilityJudge`, `Omnibuses`, `TestNetwork`, `EditionsTest`, `OldBooksRefusalsTest` | Stricter | New demands, and one expected failure now passes |
| `WriteTest`'s backlogs, and `ClientCommandsTest`'s pause | Unchanged | They failed, and the product was mended |
| `DividendsTest` | As strict | Its record time is 45 s away and not 20, since a starved depository got the announcement with under 14 s left and rightly refused it. No assertion changed |
| `SwitchTest`'s first level | As strict | It intercepts the first question by its new number, and demands the same |
| `Registrars` | Stricter | Operators now mistype positions, since no seed had drawn a correction |
| `DuesTest`, `PaceTest` | As strict | Each follows a constant that moved, and demands the same of it |
| `MachinePlacementTest`'s keepers | The rule is gone | A busy leaf's keeper [may now be distant](placement.md#where-keepers-go), which costs its trades 60 ms. All else is still demanded |
| `ListedLeadersTest`'s wait, and `LogSentOnceTest`'s ratios | New | The first follows its rule. The second still tells one copy from two |
| `ByNameTest`, `UnprovedReadsTest`, `OpenApiTypesTest`, fixtures, and two planted bugs | As strict | Only new arguments, words and context |

Each test that was put back was run once, and so was the lie about vouchers. Every other verdict is from reading.

## The last changes

A fourth model read the diff from `b206a44f4` to `b063cac30`. It wrote none of those changes. No test class was deleted, and `trade-budget.txt` did not change.

### Weaker

| Check | What it lets through | Remedy |
|---|---|---|
| `NightShift.finish`, in every stage with a loss | It stopped waiting for a trade at the cash root that only its payer seeks. That is right until the desks claim. But nothing looked at what was held afterwards. A trade that stayed held passed, unless it kept an instruction open or a leg in suspense | Done in `6355997a2`. Each stage ends by demanding that no ledger holds anything |
| `DividendAmountsTest` | Its rule is gone, but it used to demand the manual's figures exactly. Its new bounds were set after measuring, and were far wider. The manual says that none of two holders is found exactly, with an error of 13%. The test allowed 6 of 60, and 5% | Done in `6355997a2`. The counts are the manual's, and the errors are within a point of it |
| `vouchers.pml`, the last condition | It is new, and was loosened with [the fix for vouchers that were paid by hand](bugs/vouchers-paid-by-hand-are-sold.md). An action may now wait for good if another took the cash that was meant for it. The product does so too, and the manual says so. The model also has no two actions with one voucher, so it missed [the fault below](#found-in-the-code) | Give both actions one voucher in one search |
| `bench`'s warm-up | No check changed, but the conditions are kinder. From 500,000 trades it lasts 60 s, where that was 20 or 30. It can go on for about 40 s more, at half the rate each time, until a round keeps up. So the replay begins with compiled code and with [slack](backlog-or-overload.md) earned, and shows nothing of [a cold start](bugs/cold-start-expires.md) | Compare builds only under one driver, and give the warm-up with each figure |
| Planted bugs | A carrier that fills in from another log was not caught in 80 seeds, and was left out. `CarrierTest` catches it. Three older bugs needed new seeds, the latest being 24 | Aim a stage at it |

### As strict, or stricter

| Check | Verdict | Why |
|---|---|---|
| The product's audit, `Conservation` | As strict | A root's credit of vouchers may now wait in suspense, since that is the mend. It is accepted only beside an unbooked debit with the same hash and amount, one for one. The totals still count both |
| Rule 12 | Stricter | It skips a voucher only until its proceeds have been told again, or if they then differed |
| `DividendJudge`, `Omnibuses`, `RandomNetworks`, `Registrars` | Stricter | There are two paying ledgers, and each must pay exactly what its own actions owe. The judge takes each action's voucher from the depository. The seeds of these stages are other runs than before |
| `JournalJudge` | As strict | It asks about each action's voucher. It still skips a whole child meanwhile |
| `PartsJudge`, `ShortTrades` | Stricter | A wrong matched amount now fails. The narrower draws are undone, and the operator rules at the first claim |
| `Operators` | As strict | About half of the suspensions of a child first try to close it. No closing has been seen to succeed in a seed, so only `ClosureTest` judges that |
| `SlowParts`, `HostProcess` | Stricter | Half of the seeds with a slow processor list their leaders, so a starved one may leave. No limit changed |
| `BackOffice` and `DatedTrades` wait for recovery | As strict | Seed 40357 was judged at the instant of healing, before the parent could be asked again. Other stages wait in the same way. An alarm that stays for 1.5 s still fails |
| `OverloadTest`'s near misses | Stricter | The case at 15 s must now pass. The expected failure and its bound moved to 14 s, which is harder |
| `FloodTest`, `DividendTest`'s paying ledgers | Stricter | Expected failures became plain tests. The second now demands exact amounts |
| `DividendRebuildTest`'s two liars | Stricter | It must now pass, and goes on through the payout. The liar is another ledger, and the old pair has a case of its own |
| `DividendTest.thePassWaitsForRoom`, and one case of `DividendRebuildTest` | As strict | Each lets 10 s pass, since the cash now takes a dozen sales. No assertion changed |
| `DividendPrivacyTest`'s lots | The rule is gone | It demands the new amounts, and their exact sum. The comparison of two splits is unchanged |
| `PartsAfterLossTest`, a buyer that lost its match | As strict | The expected failure demanded an amount that the buyer cannot know. It must now show none, and the seller its own |
| `RebuildByNameTest`, a seller that never comes | Stricter | Its ruling was the bug. The same balances are demanded, also where the buyer's amount differs |
| `RebuildPrivacyTest`'s vias | Stricter | Each must be exactly what the parent gave |
| `LoadModel`, the replica's `Machine` | As strict | Their new faults are off in the old cases, and draw nothing there |
| `ReleaseIT` | Stricter | It also follows the tutorial, and wants a notice for each copied library |
| The outside check's record times | Stricter | All three must have work within 14 s on both sides again. The depository's wipe has a fourth, and another ledger is wiped too |
| Its `both_or_neither`, its checks of conservation, and `only_the_party_named` | Stricter | They know `partly_settled`, which used to count as nothing booked |
| Its fresh reads | As strict | A read may now fall between two parts of a trade, since each has its own hash. It still may not split one settlement |
| Its `sending_again_is_safe`, and the races that a desk may lose | As strict | Only a reallocation is added |
| `credit-proceeds-again.patch` | As strict | One line of context |
| Script `internal-lookup-reaches-parents` | As strict | It allows the same 800 bytes for twice the look-ups, as the median of five rounds. It has not been seen to fail on its old bug |
| Scripts `desk-counts-others-trades`, `rerun-command-trades-twice` | As strict, or stricter | A desk must see no near miss at all. The second only finds its ticket on another line |
| `LostWithItsKeeperTest` | New | Its bound rose from a guess of 3,500 ms to 4,250 before it was committed. It takes 3,631, and never ends without the fix |
| `SpareTest`, `PacketCodecTest`, `LateCopyTest`, `StoredBooksTest`, `ActionTermsTest`, `EntropyTest` and fixtures | As strict | Only new arguments, new cases and a package |

### The promises, rewritten

`a5d054588` put `docs/start/promises.md` into plain sentences. It was compared with its text at `6aef3980`, line by line. None of the six became weaker.

| Line | Verdict |
|---|---|
| Promise 2's limits | **Stronger than the product.** The rewrite dropped that starved machines and a site lost under load make outcomes late, and that a funded trade by name can expire on lagging links. All three are still known issues. They are back |
| Privacy, and [a starved leader](starved-leaders.md) | **Stronger than the product.** Work inside an institution can now make its leader move, which its parents see. It takes a machine that denies the loop two fifths of its time. The page now says so. Privacy's twin runs list no leaders, so they cannot show it |
| Privacy, and dividends | A new limit, of a new feature. A bank sees its client's proceeds, and the roots can estimate holdings. No split shows. It cannot be turned off |
| Privacy: an operator may allow parts | A new limit that an owner must choose, and it is off by default. A ledger that has not chosen it sends nothing more |
| Privacy: a ledger that was short as a whole pauses only "if a desk can see" the trade, where any desk used to do | Narrower, and no weaker. That pause hid the other desks' total from a desk. One that cannot see the trade learns nothing from its timing, and the parent knew of the shortage anyway |
| Promise 1, the named party | Stronger, and true. It no longer needs both sides on 0.5.0, since a card of 0.4.0 trades only by ticket |
| When a settlement is final | New, and it agrees with the protocol |

### What 0.5.0 left weaker

[Its verdicts](checks-changed-for-0.5.md) left these open.

| Check | Now |
|---|---|
| The outside check's wipe of a neighbour, and its look-ups' 5 s | Restored |
| `PaperTrail`; `LostBooks`' bookmarks | Restored. The second now draws one way into a rebuild less often, as said above |
| `Wipe`, and the outside check's `resume` | Restored. A ledger must be drained exactly if it has accepted a loss |
| Promise 1's named party; `MatchJudge`'s skipped pairs | Restored. A pair that is skipped at rest fails the seed |
| The quarantine's tests, and promise 2 | The rule is gone. An instruction that waits for its claim still has no deadline |
| `planted/check` | In part. It demands the promise's name. The circuit's bug is still not planted |
| Expected failures of overload | Restored in `OverloadTest` and `OverloadByNameTest` |
| `RebuildTest`, an entry's size | In part. `RebuildSweepsTest` books 2,000 steps an entry, as a leader may. The fixtures still choose the number |
| `ChannelTest`'s full queue | In part. The count is exact again, but the wait is longer, as said above |
| `statements_stand`, and the overtaken acceptance | **Not restored.** Both are unchanged |
| `DisasterTest`'s card | **Not restored.** It still goes to a ledger that lost nothing |
| `RunbooksTest` | **Not restored.** It has a share of its own, and no crowded run has been timed |
| A trade of 1.5 through the API; the script of returning-peer-forgets-write | **Not restored** |
| The closing trade, `bench --wipe`, and the tests that follow rules which promise less | Kept, as was advised |

### Known issues and expected failures

Every row of `docs/start/known-issues.md` has an expected failure, or says that it has no test. Every expected failure has a row. Three are not obvious:

- The row for a counterparty on 0.5.0 is tested by `.ci/check-lost-match`.
- `old-directories-unnoticed` belongs to the first row under Loss, and `new-ledger-serves-nobody` to the row on a restart of all replicas. Those rows link other pages.
- The row on starved machines shares the test of sudden slowness.

**Seven rows say that they have no test.** They are the collapse of an overloaded machine, late outcomes and expired trades when a site is lost, the roots' long pauses, and the three of missing advice.

### Found in the code

The diffs of the vouchers, suspense, parts after a loss, the starved leader, the keeper's fences, fresh reads, admission, `leave` and `close` were read for a wrong answer.

- **A paying ledger could still pay too much after an action was paid by hand.** If its next action fell due while the last ticket still lived, that ticket was bought, and the whole of the new action was then sold as well. It paid 520 for 370, and 700 for 500. It also paid too much if the institution was rebuilt amid that action's sales. Both were mended in `b464a9f79`. Each has a case in `DividendTest` that was seen to fail before that, and to pass after.
- Further seeds found [a wrong answer that stays open](bugs/old-institution-serves-beside-fund.md). It has a row and an expected failure, and no oracle was changed to excuse it. So seed 50300 is not known to pass.
- A keeper's fence of all still passes only once every file that was unsynced at its start has been synced. A leader that gives up its keeper sooner only becomes uncovered sooner.
- A fresh read waits at the gate once, and that is after its query. Events are still confirmed one run at a time.

`DividendTest` was run. Every other verdict is from reading.

# Checks that were changed for 0.6.0

[Epochs](epochs.md) and the new rules for cards and for reopening changed many older checks. A check may be replaced only by one as strict, or deleted only if its rule is gone.

These verdicts are a model's reading of the diff from `6aef3980` to `efbfb646`. That model wrote none of the changes. It ran only what is [listed below](#what-was-run). "Scripts" are tests on real processes that are kept outside this repository.

## Weaker

### The product guards less

| Check | What it now lets through | Remedy |
|---|---|---|
| Script `cancelled-purchase-takes-legs`, `QuarantineTest`'s rivals, and the simulator's replaced instructions | The cancelled purchase used to come first, and did not settle. Now it is claimed last, or never. If a desk claims its whole file in order, the cancelled one settles, in its own account, and the true one is refused. That was seen on real processes | Let the operator choose, or bind the legs to the purchase that settled. It is now [an open bug](bugs/first-claim-takes-legs.md), with an expected failure |
| The look-alike cases of `QuarantineTest`, `RebuildByNameTest` and `RebuildSweepsTest` | A guess or an unmarked trade that had settled was held if it came again with a later deadline. Now it is a new trade. An unmarked purchase is also told that it has nothing to claim, so its desk has cause to instruct it anew | Say in that answer that suspense has legs of the same size. The unmarked purchase is now [an open bug](bugs/unmarked-purchase-is-not-found.md), with an expected failure. The later deadline has neither |

### The check sees less

| Check | What it now lets through | Remedy |
|---|---|---|
| Script `cancelled-sale-takes-guess` | The cancelled sale is now claimed last, so a fault in the other order would pass. There is none today: claimed first, it got `not_found` | Claim it first |
| `RunbooksTest`, two restores | Waiting trades had 60 s, and have the test's whole 300 s. The old limit also timed a dozen JVMs' starts, which nothing promises. But a ledger that takes minutes to go on after its restore now passes | Keep 300 s, and demand that waiting trades settle within 15 s of the ledger's reopening |
| `Trust.explains` and `NightShift.EXPECTED` | `unproved_start` is excused in every seed. Seeds had just caught a false one, and the commit that mended it added the excuse | Excuse it only at a ledger whose replicas have all restarted |
| `MatchJudge.judgeCancelled` | In any seed, a side may end cancelled unasked if the other has expired. Nothing moves. It excuses [an open bug](bugs/early-expiry-cancels-other-side.md) | Done: the bug is mended, and the excuse is gone |
| `LostBooks`: a root on old disks | Such a root may answer old requests before its rebuild, if its disks lack no answer. Its own instructions may then settle though they had never locked. This was added after seed 9700037 failed, for [an open bug](bugs/old-root-serves-beside-child-ahead.md) that gives a wrong answer. A false outcome still fails a seed | Done as far as it can be. The excuse is left only for a root that [no child could show a seal](root-seal.md#what-is-left) |
| `LostBooks`: bookmarks | Half its seeds had none, so old disks served until a link gave them away. Now all have them. An excuse went too, but that way into a rebuild is drawn far less | Draw it again, and excuse only the answers given before the loss was noticed |
| `LostBooks`: a second loss | A ledger that was once restored always comes back from a backup the second time, never from old disks or a late keeper | Draw those too |
| `LostBooks`: both roots | After they were lost together, neither goes back to the same backup. The draw is new, and it avoids [an open bug](bugs/second-loss-suspends-the-receiver.md) | Done: the bug is mended, and the exception is gone |
| Pinned seeds 260, 329, 338, 70288 and 7003562 | The draws have changed, so they may no longer reach the bugs that they are named for | Plant each old bug and pin a seed that catches it, or write the case out |
| `ChannelTest`'s property, and two of its cases | It no longer rotates cards, and a rebuild may restart a pair any number of times. `TrunkTest` rotates, but demands only that all arrives in the end | Rotate again, demand order and no repeat between restarts, and bound the restarts |
| `FundsMailTest`'s property | It waits 300 ms after the cards are exchanged, so no parcel overtakes a JOIN | Drop the wait, and allow that one restart |
| `QuarantineTest.theAlarmOfARestoreUnderTheLastReleaseIsNoQuarantine` | Deleted, though `OldQuarantine` still has its rule. A mistake there would end the open work of books from 0.4.0 that bear an old alarm | A case in `OldQuarantineTest` |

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
| The other tests of rebuilds, `Rig`, `TestNetwork` | As strict | They claim where they sent again, and demand the same balances |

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

## The promises

None in `docs/start/promises.md` is weaker. Two are stronger, and one limit went with the quarantine.
The page lacks two new limits: what was open in the backup ends as `lost`, and an instruction that waits for its claim has no deadline.

## What was run

| What | Result |
|---|---|
| Both `cancelled-` scripts with the cancelled one claimed first, once each, on a package of `3f4b1993` | The purchase's shares went to the wrong account. The sale held |
| The new `released-payment-locks-for-revoked-firm`, once, on 0.5.0 | It fails there, with 14 attempts, so it still shows the old bug |
| The test classes of `3f4b1993` against the logs of one whole `.ci/run` | All 422 ran. The three `WriteSamples` are tools, and did not |

Every other verdict is from reading alone. No other replaced script was seen to fail on its old bug. The changes to the outside check's main stage were only read, and their author had not run them.

# Checks that were changed for 0.5

**Problem.** Many existing checks changed between 0.4.0 (f7c1955e) and 27cb8b4b. Such a change can hide a bug.
A model that wrote none of the changes compared each check with what it demanded before.

**This comes from reading only.** Nothing was built or run, and no remedy below had been applied at 27cb8b4b.
Not read: new test files and new models, most tests that only gained lines, the stored samples, and the product's code beyond a few excerpts.
Nor was it established which changes followed a failing run, or that each planted bug is still caught. No test file was deleted, and two test methods were.

## From 0.4.0 to 27cb8b4b

| Check | Verdict | What changed | Remedy |
|---|---|---|---|
| The script of refused-move-is-booked-after-rebuild | **Weaker** | It no longer sends the refused move again, which was the trigger. It follows a changed runbook, and the ledger still books that move. The known issue has no test | Keep the original, count the bug as open, and add a test that is expected to fail. Since then the move [waits for an operator](bugs/refused-move-is-booked-after-rebuild.md) |
| `check-switch`, the threshold (since da7c6c83) | **Weaker** | The rule with `--trades-above` is taken off before the upgrade. Nothing here demands that a threshold survives, or that small trades go on settling under it. They do not: the changelog says that every sale is then held | Done: the rule stays on, and [small sales settle under it](bugs/holding-sold-for-a-cent.md) |
| `NightShift` and `RebuildJudge`, stuck debits | **Weaker** in one case | A debit used to be funded and then had to leave suspense, and every balance was compared. It may now stay, and that asset is then compared in no account of that ledger. It is stricter in that the outcomes must really overdraw an account | Prove the overdraft, then fund it, and demand empty suspense and all balances. That is now done |
| `RandomMatchingTest` | **Weaker,** with a new rule | A pair that fits, with an id on one side only, may stay unmatched while the other ledger has any unmatched instruction with that id. The documents now say so, and `NamesakeTest` has a case | Restored: it cancels those namesakes at the end, and applies the old demand |
| `MatchingTest`, the waits | **Weaker,** with a new rule | A pair with one id has 7.5 s to settle, not 1.5 s. A held near miss with an id has 6.5 s to show, not 1.5 s. The documents say six seconds. The test of priority waits 5 s more before its purchases come | Restored to the documented six seconds |
| `MatchingTest`, offers past the limit | **Weaker** | The 20,001 sales are now held, with no reason recorded. Sales that are not held need no longer wait at their sender and delay nobody. `FullTablesTest` also fills its tables with held ones | Restored: it runs both ways. Sales that are not held come 500 at a time, or some are refused as overload |
| `CheatingCounterpartyTest`, the flood | **Weaker** | The offers now claim to be answers, since plain ones are returned. A cheater's flood of plain offers is no longer tried here | Restored: that flood is added, with a bound on the allegements and on memory |
| `ChannelTest`, the full queue | **Weaker** | The sender may be told any number of times that there is room, where it was once. No reason is recorded | In part. It is told at each acknowledgement of a long queue, 100 times, since advice and the measure of the rate wait for those. The test bounds that by the notes that come |
| `CoverTest`, the idle ledger | **Weaker,** as the cost of a fix | It logged nothing in 30 s, and now logs five or six entries. A new test demands two renewals of the tag in 10 s, idle or busy | None |
| `RebuildTest`, `RebuildSearchesTest`, `RebuildRunbookTest` | **Weaker,** as the cost of a fix | A purchase that is sent again need settle, and a rebuilt ledger need trade, only once the alarms are cleared. The outcomes and balances are the same | None. The runbook says so, and `QuarantineTest` has cases for it |
| `NightShift`, `Wipe` and the outside check's disasters, `resume` | **Weaker** | They resume a ledger after a loss without asking whether it should be drained. One that is drained for no reason passes | In the simulator, fail a drain where the marks show that nothing forbidden was lost |
| `ComebackTest` | As strict | After a loss is accepted it resumes the ledger, and in one case clears the alarms. It first demands the drain | |
| Deleted from `MatchingTest`: funds of one institution trade by name | As strict | It demanded what the promises rule out. `FundsMailTest` has the opposite case. `MailboxTest` uses a neighbouring institution in the fund's place | |
| Deleted from `WritesTest`: a desk's purchase makes no bid | As strict | `ByNameTest` demands the bid. `SharedTicketTest` demands the same privacy with one | |
| `OverloadTest`, `AuctionTest`, `LoadModel` | Stricter | Every old case keeps its load and limit, and one expected failure must now pass. The low limits and the three new expected failures belong to new cases | |
| `CheatingCounterpartyTest`, random notes | Stricter | It draws nine types of note, not seven | |
| `LostBooks`, `PaperTrail`, the rest of `RebuildJudge` | Stricter | About 60% of seeds add holds, cancels and replacements. What was told must stand, and fresh reads are judged | |
| The simulator's other judges and seeds | As strict | They follow new types and marked secrets. A machine now keeps the part of its mark that counts controls | |
| `RebuildFixture` | As strict | An omnibus is taken from the journal, since its read may be refused. A liar leaves out the new totals, which makes it harder to catch | |
| `RebuildPaidFundTest`, `RebuildByNameTest`, `SharedTicketTest` | Stricter | Two expected failures must now pass, and cases are added | |
| `CredentialsTest` | As strict, under a new rule | A used ticket sent no message at all. It may now lock, as an unused one does, but sends no `Up` for that hash, must expire, and must leave the balance alone | |
| `FourEyesTest` | Stricter | A person of the maker's client may not approve. A rejected or lapsed move stays refused. The revoked maker has a test of its own, and the recorded failure now comes from a shortage | |
| `StoredAnswers`, `StoredBooksTest` | As strict | Only in 0.4.0's answers and in new requests, a deadline of 23:59:59 UTC on the settlement date must now be absent. Earlier releases' answers are compared as before. A client of 0.4.0 does lose that field | |
| `check-switch`, the rest | Stricter on the whole | It compares `standing`, and replaces a replica and rebuilds from the old backup. It no longer compares the words in `what`, the order of approvals or that absent deadline, and it allows an extra approval | Done: it compares the sets of approvals |
| `ConsoleSuspenseTest`, `ConsoleOversightTest`, `ByNameTest` | Stricter | The first waits for a more exact message. The others add cases | |
| `CsvMeaningTest`, `DamagedFileTest`, `FilesByNameTest` | Stricter | Four doubtful inputs that had to be read must now be refused, and an expected failure must pass. A sale with an amendment's mark goes by name, and a midnight with no offset is a plain date | |
| `CsvInstructionsTest`, `Sese023Test`, `DeskApiTest`, `ClientCommandsTest` | As strict | The request must have no deadline of its own, or the same cut-off is read from the order, the business day or the ticket | |
| `check-roll`, `check-upgrade` | Stricter | They add an unfit key, an early start, and the upgrade from 0.4.0 | |
| Planted patches and their seeds | As strict | Seven patches plant the same bugs in changed code. Seventeen seeds changed, and a seed only says where the search starts | |
| The models of matching and of the mailbox | Stricter | They add requirements and searches, and no search is removed. A buyer need no longer take a stranger's ticket while it has that ticket's namesake | |
| The other changed tests of the ledger, replica, protocol and server | As strict or stricter | They follow new signatures, or add cases | |

## Which of those have been restored

Each row above that is marked weaker, as it stands at 4f76ca7d. This too comes from reading only.

| Check | Restored? | Evidence |
|---|---|---|
| The script of refused-move-is-booked-after-rebuild | Yes, under a new rule | The script refused-move-waits-for-operator and `DoubtfulMovesTest` send the refused move again, before and after the alarms are cleared. It must not be booked. An operator now rejects it |
| `check-switch`, the threshold | Yes | The rule stays on through the upgrade, it is compared afterwards, and the small sales must settle. The sets of approvals are compared too |
| `NightShift` and `RebuildJudge`, stuck debits | Yes, with one gap | Proven overdrafts are funded. Suspense must then be empty, and every balance is compared. A waiting move's account is funded with no such proof, and that could also pay a stuck debit |
| `RandomMatchingTest` | Yes | It cancels the namesakes and applies the old demand |
| `MatchingTest`, the waits | Yes, to the documented time | All three waits are 6 s. They were 1.5 s in 0.4.0 |
| `MatchingTest`, offers past the limit | In part | It runs both ways. Sales that are not held now come 500 every 200 ms, since the old burst would be refused |
| `CheatingCounterpartyTest`, the flood | Yes | A flood of plain offers is back, with bounds on the allegements and on memory |
| `ChannelTest`, the full queue | In part | A reason is recorded. The bound is the number of the receiver's notes, which may be hundreds, where it was one |
| `CoverTest`, the idle ledger | No | No remedy was asked for |
| `RebuildTest`, `RebuildSearchesTest`, `RebuildRunbookTest` | No | No remedy was asked for |
| `NightShift`, `Wipe` and the outside check's disasters, `resume` | **No** | `NightShift` still resumes any drained ledger without asking why |

## From 547b2815 to 4f76ca7d

Again a model that wrote none of the changes read them, and built and ran nothing. No remedy below had been applied at 4f76ca7d, unless its row says so.
The table also has five testers' scripts, which are not in the repository, and one change to `ConsoleDoubtTest` from just before this range.
Not read: new models, new test files other than those that took over a deleted test, `SiteLoss`, and the product's code beyond a few excerpts.
It was not established that each planted bug is still caught. No test file was deleted, and no test that used to pass is now expected to fail.

| Check | Verdict | What changed | Remedy |
|---|---|---|---|
| `LostBooks`, old disks | **Weaker** | A ledger that is not a hub no longer gets old disks if a child is lost with it. The comment cites the bug ran-on-root-drops-transfer, which has no entry, no known issue and no test | Draw that case again. Until it passes, list the bug as open, with a test that is expected to fail |
| `LostBooks`, unnoticed rollbacks | **Weaker** | If a ledger on old disks raises no alarm, none of its confirmed cancels need stand. So a failure to notice excuses itself. These simulated ledgers have no keeper and so no bookmarks, though real ones do place them | Give them bookmarks, and drop the excuse |
| `PaperTrail`, moves that are sent again | **Weaker** in order, stricter in answers | All went again in their first order. Refused moves now go last, and in about 40% of seeds never. In those seeds booked moves go before the alarms are cleared. A move's first answer must now stand, and scarce moves are added | Send every move in its first order. Fund a waiting move only if a lost internal trade explains its shortage |
| `CrowdTest`, `BoundsTest` | **Weaker,** as the cost of a fix | A crowd had to expire in one entry. It may now take any number, and they take no time. One case leaves 1 ms before the deadline, which real entries would overrun | Charge each entry a commit's time, and demand the deadline. Keep the case of 1 ms as an expected failure |
| The planted take-notes-in-any-order; `Introductions`, `NamedDesks`, `LoadModel` | **Weaker** for old cards | The simulator and these fixtures now use only trunks. A pair with a card of 0.4.0 still has a channel of its own. The patch plants a second bug, since circuits mend the first | Draw old cards in some seeds and cases, and plant each bug alone |
| `RunbooksTest`, an old backup | **Weaker** in load | It failed in CI beside other tests, and now runs alone. Its steps, deadlines and demands are the same. [Its entry](bugs/old-backup-runbook-outlasts-deadlines.md) blames a crowded machine, but no failing run's steps were timed | Time the steps of a crowded run, to rule out a stall in the product |
| `GridlockTest` | **Weaker** in workload | The expected failure must now pass, but its 200 receipts come after the contests, not before, and may be refused unseen. It is stricter in that the higher sale must settle, and in three new cases | Also run the old order, and demand that the receipts are accepted |
| `OverloadTest`, a long spell with no ids | **Weaker** in one case | An expected failure that demanded no loss became a passing test that allows one trade in a thousand. The old demand moved behind another expected failure's assertion, which hides its result. Other cases are added | Give it its own expected failure again |
| `NamesakeTest`, the cost of an acceptance | **Weaker** | Its 10,000 guesses are now in another ISIN, so reading every guess of the same ISIN would pass | Keep a case with one ISIN under the same limit, even if the answer is a refusal |
| `ShortOfMemoryTest` | **Weaker** in one respect | The processes must now go on, not halt, which is stricter. But the halt proved that memory ran short, and nothing does now | Demand that some connections are closed |
| `Operation`, in the Java checker | **Weaker** in one case | A look-up that says `settled` with a leg to come is recorded as `overdue`, so it need not stand. The outside checker does the same, but has `a_leg_to_come_comes` | Done: `OutcomeChecks` demands that it agrees with the outcome |
| `a_booked_leg_is_told`, `LookUpTest` | **Weaker,** with a new rule | A fresh look-up with only the securities booked had to be answered. It may now fail with `not_fresh`, if it names the cash leg | None. The changelog says so, and [the reason is recorded](bugs/fresh-look-up-says-overdue.md) |
| `BadRequestTest`, `RefusedMeansNotDoneTest`, `OneOrderTest` | **Weaker,** with a new rule | The first two refuse 1.0000000005, not 1.5. The third drops fractions itself. The ledger now judges them, and the tests of that used only an issue | Done for a move. Send a trade of 1.5 through the API too, and demand the refusal |
| The script of returning-peer-forgets-write | **Weaker** | Refusing a wrong vouch and keeping the write is right. But any failure of the command counts as that refusal, and the script then never checks that the returning peer stops. `WrongVouchTest` still does, without real processes | Demand the refusal's text. Add a run with `--accept-local-loss`, and demand `diverged` |
| `QuarantineTest`; the scripts of resent-move-is-refused-for-good and move-of-bought-shares-is-refused-for-good | **Weaker,** as the cost of a fix | A confirmed move had to be booked when sent again. It now needs an operator's approval. The triggers and the final balances are the same | None |
| `TwoDesksTest` | **Weaker,** with a new rule | One desk can accept none of its 20 allegements, where it could accept 15. It instructs their terms instead, and all must still settle | None. The manual has the rule |
| `TwinsTest` | **Weaker,** with a new rule | The expected failure that twins far apart find their own kind is deleted. They may cross, and two different ids may then match. It is stricter in that none may be left over | None. The manual has the rule |
| The script refused-move-waits-for-operator | As strict, under a new rule | It keeps the original's trigger and balance, adds late copies, and fails if a doubtful move is booked before the operator acts. The earlier replacement, which leaves out the trigger, is still weaker | Drop the earlier one |
| `ConsoleDoubtTest` | As strict | Every call of `whoami` fails until the message shows, not only the first, which another panel could take. No assertion changed | |
| Expected failures deleted from `RebuildTest`, `FundsMailTest`, `KnownWaitsTest`, `KnownIssuesTest` and `KeptKnownIssuesTest` | Stricter | Each has a case that must pass, in `DoubtfulMovesTest`, `TrunkTest`, `TurnTest`, `BookmarksTest`, `AbsentRefereeTest` or `CoverTest`. The two leaks remain for cards of 0.4.0, as their entries say | |
| Deleted from `RebuildReadsTest`: totals that differ | Stricter | `RebuildAgreementTest` demands the same alarm at three levels, and that the ledger does not serve | |
| `PackedProcessesTest`, `RulebookTest`, `BoundedWorkTest`, `BusyCrowdTest`, `InternalPriorityTest`, `FullTablesTest`, `RebuildSubFundTest`, `RestoredTogetherTest` | Stricter | An expected failure in each must now pass, with the same limits | |
| `CoverTest`, the vouch | As strict, under a new rule | A vouch is needed only when both parents are away. With the referee alone away, writes must be confirmed and survive a wipe | |
| `OnePartyTest` | Stricter | It adds a shared counterparty, doors, a rebuild and trades inside. It compares only whether a `Via` is present, but its ledgers used to have no key, and so no `Via` | |
| `RebuiltHistoryTest`, a plain restore | As strict | Time now moves after the restore, not before it. A period that ends later must also be free of doubt | |
| `NaiveAllocator` | Stricter | Fewer payments and stalls excuse a wait | |
| `OutcomeChecks`, `look_ups_are_fresh` | Stricter | `overdue` no longer passes once the other party was told `settled`. The two newly recorded faults are such answers in an old sample | |
| `Audit`, `Wipe`, `Faults`, `SimulatedCall` | Stricter | A wipe excuses lateness only until 15 s after it is mended, and a returning replica is excused for 5 s. Some callers move on when they are put off | |
| The rest of `LostBooks` and `RebuildJudge`; `NamedTraffic` | Stricter on the whole | More victims, cuts and amendments are drawn, and what a surviving party settled must stand. Real reads all through a disaster replace one computed read at rest. They leave out a purchase by name whose seller had not yet settled | |
| `Resending`, `DatedTrades`, `BusinessDaysTest` | As strict, under new rules | A move that waits for approval is tried anew, and the audit is unchanged. A fail that was withdrawn is not counted | |
| `ByNameTest`, `DatesInZonesTest`, `ConsoleMatchingTest` | As strict or stricter | A stated deadline must be exact. One case has an ISIN of its own, and one form is sent by Enter | |
| `check-switch`, `RandomMatchingTest`, `MatchingTest`, `CheatingCounterpartyTest`, `ChannelTest` | Stricter | See what has been restored, above | |
| The other planted patches | As strict | They plant the same bugs in changed code | |
| The models of matching, the mailbox and a rebuild | Stricter | They add steps, requirements and searches, and no search is removed. A returned ticket need not be alleged, which happens only in new searches | |
| The other changed tests and fixtures | As strict or stricter | They follow new signatures, or add cases | |

## From `4f76ca7d` to `f43b378d`

Another model that wrote none of these changes read them, and ran nothing. It found these weaker, in whole or in part. None has been restored.

| Check | What it has lost |
|---|---|
| `MatchJudge.isQuiet` | It skips a pair while any message is on its way to the fund, and nothing counts the skips |
| `TrunkTest`, the floods | Its bound rose from 600 to 1,100, which is more than one fund's whole flood |
| `OverloadByNameTest`, absent sellers | The case with no ids is an expected failure, which a loss of any size satisfies |
| `CrowdTest`, a gap in the log | It is an expected failure. The case that passes covers only a return 3 s after expiry |
| `CoverTest` | One case no longer checks that the replicas agree |
| `AbsentRefereeTest`, uncovered disks | The variant with no crash of the depository is gone |
| `planted/match-any-amount.patch` | It breaks every use of the tolerance, so it may be easier to catch |

## From `0593de84` to `ae7a1b13`

Another model that wrote none of these changes read them, and built and ran nothing. No test file was deleted, no test that used to pass is now expected to fail, and nothing changed in `rigs`, `.ci` or `planted/seeds.txt`.

| Check | Verdict | What changed |
|---|---|---|
| `Replay` and `SendQueue`, the benchmark's driver | **Weaker** in order | After three runs failed with late refusals, a retry goes ahead of the waiting burst. [The driver was at fault](bugs/driver-holds-retries.md) there. But the first try of a buyer with a ticket goes ahead too, so it no longer waits behind the fills. The trades, deadlines and checks are the same. Runs before and after do not compare. Since restored: only retries go ahead |
| `RebuildTest`, the size of an entry; `RebuildFixture` | **Weaker** in one respect | The expected failure must now pass, but the fixture itself chooses three steps an entry, where a leader takes up to 2,000. It would still pass if the leader booked everything at once |
| `LevelsTest`, going back | **Weaker,** with a new rule | The expected failure went back from level 2 to 1. The test that passes goes from 3 to 2, and demands more there. The first case is still refused, and [the reason is recorded](going-back.md) |
| `Stranger` | **Weaker** in one case, stricter on the whole | Unless its ledger cheats, its bids now always bear the true buyer's proof under the first cards. That is harder to resist, but it replaces the bid without that proof, and is not drawn beside it. The planted any-proof-will-do may be harder to catch. Since restored: half its bids lack the proof |
| The planted take-notes-in-any-order | **Weaker** for trunks, stricter for old cards | It plants the channel's bug alone, as was asked. No patch now plants the circuit's. Planted alone, that one passes seeds 1 to 60 |
| Deleted from `SeedsTest`: seed 207 | As strict for the traced cause | It was an expected failure. A case in `RebuildPaidFundTest` must pass in its place. Nothing there demands that the seed passes, and its draws have changed |
| `FourEyesTest`, the order of a list | As strict, under a new rule | It reads the ids again after approvals that came out of turn. A new case demands that the old id is refused |
| `MessageCodecTest`, `Forger` | As strict, under a new rule | A trade's lock of shares may now bear a tag, and forged ones do. Three other misplaced tags must be refused in that case's place |
| `root.pml`, `trade.pml`, `bookmark.pml`, the searches | As strict or stricter | The root and an honest buyer follow the new rule 17, and a log may grow while a parent is unheard. Searches are added, and none is removed or expects another result |
| `CrowdTest`, `DoubtfulMovesTest`, `NamedPartyTest`, `RebuildLateWordsTest`, `FailoversInTurnTest` | Stricter | An expected failure in each must now pass, with the same limits, and cases are added |
| Deleted from `KeptKnownIssuesTest`: two right disks | Stricter | It must pass in `LostDisksTest`, which also demands the read and that the third replica has diverged |
| `OverloadByNameTest`, `OverloadTest` | Stricter | Four floods that were in expected failures must pass, and another expected failure is split in two. One that remains hides [new losses at the two highest rates](bugs/flood-without-ids-expires.md) |
| `LostBooks`, `NightShift`, `PaperTrail`, `RebuildJudge`, `MatchJudge`, `RandomCards`, the planted match-any-amount | Stricter | See below |
| `BoundsTest`, `GridlockTest`, `TrunkTest`, `CoverTest`, `AbsentRefereeTest` | Stricter | See below |
| The other changed tests and fixtures | As strict or stricter | They follow new signatures, share steps with new cases, or add cases |

The earlier checks that were weaker and not restored, as they stand at `ae7a1b13`:

| Check | Restored? |
|---|---|
| `NightShift` and `RebuildJudge`, stuck debits | Yes. Only what the outcomes and the confirmed moves overdraw is funded |
| `LostBooks`, old disks | Yes. The case is drawn again |
| `CrowdTest`, both rows; `BoundsTest` | Yes. An entry takes 80 ms, the deadline is demanded, and the case of 1 ms must pass |
| `TrunkTest`, the floods | Yes. The bound is 20 |
| `GridlockTest`; `NamesakeTest`; `CoverTest`, agreement; `AbsentRefereeTest`; match-any-amount | Yes |
| `ShortOfMemoryTest`; `OverloadTest`, a long spell | Yes, before this range. The second is an expected failure of its own |
| `MatchingTest`, offers past the limit | Yes, under a new rule. Sales come as fast as the ledger takes them |
| `NightShift`, `Wipe` and the outside check, `resume` | In part. `NightShift` fails a drain unless that ledger may have lost a control at some time in the run. The others are unchanged |
| `LostBooks`, unnoticed rollbacks | In part. Half the seeds have bookmarks and no excuse |
| `PaperTrail` | In part. A refused move goes again where it was first answered, but still never in about 40% of seeds |
| Old cards, and take-notes-in-any-order | In part. Seeds and tests draw old cards again. The circuit's bug is not planted |
| `MatchJudge.isQuiet` | In part. Of the messages on their way, only mail now skips a pair. Nothing counts the skips |
| `ChannelTest`, the full queue; `RunbooksTest`; a trade of 1.5 through the API | No further. These tests are unchanged |
| The script of returning-peer-forgets-write | Not known. It is not in the repository |
| Those for which no remedy was asked | No |

Not read: most new test files, the new models and planted patch, `experiments`, the testers' scripts, and the product's code beyond a few excerpts; nor was it established that each planted bug is still caught.

## From `ae7a1b13` to `088d0696`

A model that wrote none of these changes read them, and built and ran nothing. No test file was deleted, no test that used to pass is now expected to fail, and nothing changed in `model` or `.ci`. The promises are compared with `0593de84`. No remedy below had been applied.

| Check | Verdict | What changed | Remedy |
|---|---|---|---|
| The outside check, `statements_stand` | **Weaker** | The old check was wrong about a lost span's times. But a provisional statement of that span may now be any unbroken stretch of the lost postings, even from outside its period. If its period was over, it may omit settlements that its client had been told of, or all of them. An empty one then passes with **any opening balance**, if the account has a lost posting of that asset. Final statements, and those of other spans, are judged as before | Demand that the opening is the sum before the cut. Bound the stretch by each posting's `begun` and `told`. Add both cases to `LostSpanTest`. **Done,** with both. The bounds allow 2 s, and the run's largest clock fault. Only an outcome told at the posting's own ledger bounds it from above, so a posting on a child's account has no such bound. No empty statement may now open with just any balance |
| The outside check, an overtaken acceptance | **Weaker** than the race needs | The race is real. But any instruction by name with the same ISIN, quantity or amount now excuses `allegement_mismatch`. The ledger also asks that it is unmatched, names that counterparty, is no acceptance, and is not told apart by common ids. Even an accepted copy of the same acceptance excuses it. So a wrong refusal can pass at a busy ledger | Ask those four things too, and count the excuses. **Done,** in `AcceptanceTest`, and the report gives the count. As at the ledger, two common ids do not tell apart two that agree in ISIN, currency and quantity. A matched one still excuses during a rebuild |
| The outside check, `files_keep_secrets` | **Weaker,** with a new rule | A counterparty's files, its log among them, may now hold a ledger's name within its card's alias. Promise 6 allows that. The bare name is still forbidden, and the alias is now forbidden at keepers and at neighbours that are no counterparty | Forbid the alias in logs. **Done,** in `ScanTest`: in a log it counts as the bare name, which only that ledger and its neighbours may hold |
| `DisasterTest`, a neighbour's card | **Weaker** in one respect | The card went to the ledger that had just been recovered, as in [the bug](bugs/recovered-ledger-never-finds-parent.md). It now goes to its custodian, which lost nothing. The assertions are the same. No reason is recorded | Recover both, and give the custodian's card to the recovered ledger too |
| Promise 2 | **Weaker** in one case, stricter in another | After any loss, an unmatched instruction by name now expires only when the quarantine ends, and the promise puts no bound on that. A large auction no longer excuses late outcomes | Expire it at its deadline, or list it as a known issue with a test |
| Promise 1, the named party | **Weaker** for 0.4.0, otherwise stricter | It now holds whatever any bank does, but only once both parties run 0.5.0. It had no such condition | Say what holds while one party runs 0.4.0 |
| `bench --wipe-keeper` | Stricter | It [had lost nothing, and passed](bugs/wipe-keeper-loses-nothing.md). The keeper's whole disk now goes back, the run fails without a rebuild, and a test runs it. The keeper is paused for the copy, and must keep no other ledger | |
| `Replay`, `Stranger` | Restored | A buyer with a ticket waits its turn again, and only retries go ahead. Half a stranger's bids lack the proof | |
| `PaperTrail` | As strict, under a new rule | Once every group is whole, the operator rules on each cancel in doubt by what it was first told. The draws and the judge are the same. Only `DoubtfulCancelsTest` leaves one without a ruling | |
| Deleted from `QuarantineTest`: a late cancel | Stricter | The expected failure must pass in `DoubtfulCancelsTest`, for both sides, and the trade must settle on its release | |
| Deleted from `KeptKnownIssuesTest`: a second upgrade | Stricter | It must pass in `EarlierReleaseLossTest`, with the same waits. The operator now resumes the ledger first. It also demands a read, and no drain | |
| `KeptKnownIssuesTest`, one parent | As strict | The same expected failure names another page. The three beside it are new | |
| `DamagedMemoryTest` | Stricter | The expected failure must pass, for every ledger, more types and three bits. A read that fails no longer hides a wrong one. The new expected failure is of final fields, which were never flipped | |
| `FilesByNameTest`, a block | As strict | Its limit of rows rose from one to two, since its file has two | |
| `planted` | As strict | Three patches follow the code, and plant the same bugs. The seeds only say where to look first. Those of bid-answers-ready and wait-for-a-broken-run rose from 41 and 10 to 110 and 119 | |
| `CardLineageTest`, a new name | Stricter, under a new rule | A revocation alone used to let the renamed card in. It must now be refused until another ledger has taken the old name | |
| `LostBooksTest` | As strict | Its seeds are the same. Its expected failure is a new case, in which [trades end with one leg](bugs/legs-differ-after-both-roots.md). Any failed assertion satisfies it | Demand `irregular` as the reason |
| The other changed tests and fixtures | As strict or stricter | They follow new signatures, read the focus in one step, or add cases. The expected failures in `DeskByNameTest`, `RestoredTogetherTest`, `LostRefusalsTest`, `CardLineageTest` and `RefusedMeansNotDoneTest` are new cases | |

Not read: most new test files, the new patches in `experiments`, the testers' scripts, the records of the outside check's runs, and the product's code beyond a few excerpts; nor was it established that each planted bug is still caught.

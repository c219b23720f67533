# Checks that were changed for 0.5

**Problem.** Many existing checks changed between 0.4.0 (f7c1955e) and 27cb8b4b. Such a change can hide a bug.
A model that wrote none of the changes compared each check with what it demanded before.

**This comes from reading only.** Nothing was built or run, and no remedy below had been applied at 27cb8b4b.
Not read: new test files and new models, most tests that only gained lines, the stored samples, and the product's code beyond a few excerpts.
Nor was it established which changes followed a failing run, or that each planted bug is still caught. No test file was deleted, and two test methods were.

| Check | Verdict | What changed | Remedy |
|---|---|---|---|
| The script of refused-move-is-booked-after-rebuild | **Weaker** | It no longer sends the refused move again, which was the trigger. It follows a changed runbook, and the ledger still books that move. The known issue has no test | Keep the original, count the bug as open, and add a test that is expected to fail |
| `check-switch`, the threshold (since da7c6c83) | **Weaker** | The rule with `--trades-above` is taken off before the upgrade. Nothing here demands that a threshold survives, or that small trades go on settling under it. They do not: the changelog says that every sale is then held | Done: the rule stays on, and [small sales settle under it](bugs/holding-sold-for-a-cent.md) |
| `NightShift` and `RebuildJudge`, stuck debits | **Weaker** in one case | A debit used to be funded and then had to leave suspense, and every balance was compared. It may now stay, and that asset is then compared in no account of that ledger. It is stricter in that the outcomes must really overdraw an account | Prove the overdraft, then fund it, and demand empty suspense and all balances |
| `RandomMatchingTest` | **Weaker,** with a new rule | A pair that fits, with an id on one side only, may stay unmatched while the other ledger has any unmatched instruction with that id. The documents now say so, and `NamesakeTest` has a case | Cancel those namesakes at the end, and apply the old demand |
| `MatchingTest`, the waits | **Weaker,** with a new rule | A pair with one id has 7.5 s to settle, not 1.5 s. A held near miss with an id has 6.5 s to show, not 1.5 s. The documents say six seconds. The test of priority waits 5 s more before its purchases come | Demand the documented time |
| `MatchingTest`, offers past the limit | **Weaker** | The 20,001 sales are now held, with no reason recorded. Sales that are not held need no longer wait at their sender and delay nobody. `FullTablesTest` also fills its tables with held ones | Run it both ways |
| `CheatingCounterpartyTest`, the flood | **Weaker** | The offers now claim to be answers, since plain ones are returned. A cheater's flood of plain offers is no longer tried here | Add that flood, with a bound on the allegements and on the returns that are owed |
| `ChannelTest`, the full queue | **Weaker** | The sender may be told any number of times that there is room, where it was once. No reason is recorded | Demand the exact count, or a small bound |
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

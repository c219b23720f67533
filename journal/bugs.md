# Bugs

Each real bug that was found, what found it, and the commit that fixed it. Bugs that were put in on purpose, to test the
checks, are in `planted/`. "Reading" means that no run had failed; a test named with it reproduces the bug.

## Still open

[Known issues](../docs/start/known-issues.md) lists the bugs that are open. Each bug that was found or taken up after 0.2.0 has a page in [bugs/](bugs), and
[limits](limits.md) says which faults break no promise. Some are below, with the misses of our own targets that remain:

| Fault | More |
|---|---|
| `full-auction` by name told parties late in **two runs of three**. | [An auction by name](bugs/auction-by-name-collapses.md) |
| On one machine `full` misses 48,000 a second within 1 s, because its disk takes only about **20,000**. | [The tail](the-tail.md) |
| With keepers' faults, `full` at 5,000 a second has a p99 of **1,824 ms** against 500. | [Coming back warm](coming-back-warm.md) |
| `due-at-once` fails among all institutions. The first date that a process meets settles at **45%** of capacity against 80%, and other trades' p99 is **1,318 ms** against 1 s. Compiling seems the cause. Later dates still reach only **69% to 75%**, with the cores nearly full. | [Windows](pacing-by-window.md#what-limits-a-date) |
| `due-at-once --release` fails, at **57%** and **76%** of capacity. Among all institutions, other trades' p99 is **1,246 ms**. Each release is a request of its own. | [Overload](../docs/internals/overload.md#the-scenarios) |
| JVMs that meet 5,000 trades a second with no warm-up keep them waiting for seconds while they compile. | [Syncing beside the loop](syncing-beside-the-loop.md#a-cold-start) |
| In one `scenario large-ledger`, listing all instructions showed a hold of 71 ms, against a bound of 50. The cause is not known, and the next run passed. On a starved machine, a JVM's first pages miss it too. | [Large ledgers](large-ledgers.md#the-largest-pages) |
| `thin-market` falls under 99% of the ideal count on about one seed in thirty. So does the ideal settler, if instructions reach it up to 100 ms late. | [Liquidity lockup](liquidity-lockup.md#the-thin-market) |
| A busy ledger reads 35,000 to 50,000 instructions a second from one connection. Sellers who offer more wait in their client, for up to 14 s in `scenario squeeze` on 16 cores. | [Timeout squeeze](timeout-squeeze.md#when-trades-became-cheaper) |

## The ledger

| Bug | Found by | Fixed in |
|---|---|---|
| One credit that funded a very long line woke all of it in one command, which held the loop for 1.5 s. | Reading the code; `CrowdTest` | [A paced waiting room](cheaper-applying.md#a-long-line) |
| Two short payers at a root, with funds for one and no EXPECT there yet, each failed and woke the other for ever inside one command, which hung every replica. Joining a line had erased the back-off. | The simulator, as a seed that never ended; `WaitingTest` | `1804e57` |
| A fund's read during an internal trade made its institution send a SYNC to its custodian or bank, if it had an unrelated record open there. That was a trace of the trade outside. | Reading the code against the model; `TradeTest` | `1057757` |
| A stall of two seconds near capacity refused sales for long after it, and lost some. Failed bids kept the queue standing. | The load model; `OverloadTest` | [Windows](pacing-by-window.md) |
| A buyer behind a bank that was past its capacity settled nothing at all after 20 s. | The load model; `OverloadTest` | [Windows](pacing-by-window.md#a-buyer-behind-a-slow-bank) |
| One child that filled the cash root's attempts delayed all others until they lapsed. 0.1.0 did not. | Reading; `AdmissionTest` | `match.Admission` |
| Three times its capacity collapsed the network: most attempts lapsed, and parties were told after their deadlines ([timeout squeeze](timeout-squeeze.md)). | `scenario squeeze` | `f6829f3` |
| Attempts into a stalled branch could latch the cash root's narrowed window shut. | `scenario stalled-custodian`, then reading | `8765710` |
| A ledger with no trade near the front of the cash root's queue heard no READY, and so was never paced. | `scenario squeeze`, with each pacer traced; `AdmissionTest` | `b99c22a` |
| The window took about four seconds to notice a flood, and every status call walked all open locks. | `scenario squeeze` on faster machines, and a profile | `6a84501`, `d3555a6` |
| For ten seconds after a crowded READY, an idle ledger refused funded sales that were due in ten seconds. A wait added to the test hid it at first. | The simulator's closing trade; `AdmissionTest` | `cd982c8` |
| The depository's outbox grew without bound while the cash root was down, by a WANTED and an UNWANTED for each buyer. | Reading; `BoundsTest` | `5eb9278` |
| One instruction with a far deadline kept all of its client's later outcomes for up to 32 days, until the ledger refused all work. | Reading; `BoundsTest` | `86fa955` |
| A block of 1,000 allocations counted as one instruction against every limit, and a page of events decoded up to 10,000 blocks. | Reading; `BoundsTest` | `86fa955` |
| Colliding references or ticket hashes, or one ticket cancelled many times, made each instruction pass all earlier ones. | Reading; `BoundsTest` | `86fa955` |
| Confirming a reference decoded every outcome on its page, which held one ledger to a fifth of its rate of moves ([history on disk](history-on-disk.md#wrong-guesses)). | Loading a million postings through the API | `891314c` |
| A hold or release that the client had given up on could arrive late and undo a later one, so a held trade could settle. A desk could also release its supervisor's hold. | Reading the manual's caveats; `DeskApiTest` | `d348113` |
| After a restore, a desk could release an instruction whose supervisor's hold had been lost. | Reading; `RestoreTest` | `ad3ec0d` |
| A late copy of a change of priority, a suspend, a drain, a resume or a clearing of alarms undid a later one. A late clearing could end a new freeze unseen. | Reading; `LateCopyTest` | `c8a1946` |
| 200,000 instructions with one cut-off all expired in one log entry, which held the loop for 1.2 s, about an election's timeout. | Timing it; `CrowdTest` | `1ed6a5b` |
| `audit verify` passed forged exports with a sound chain: a block that changed asset, value from a parent that the ledger lacks, value made and later destroyed, sums that wrapped, and balances restated after the auditor's head. Its verdict also hid partial coverage. | Reading; `ForgedJournalTest` | `1a2fdfd` |
| `audit verify` passed an export with a changed bit in its heading or in its last page's header, which the chain of postings does not cover. An export now ends with a SHA-256 of all its bytes. Checking each field instead would have left the name and the times open. | [The outside check](outside-check.md#020-on-separate-machines); `AuditTest` flips every bit | `253ba9be` |
| Under three times its capacity, a fast network settled 76 to 86% of it. Refusals were parsed on the busiest loop, and two seconds of work stayed open. | `scenario squeeze`; `SurgeTest` | `0e34468`, `f00c94e`, `d969e16` |
| When a stall ended, all its lapsed attempts were retried at once, and other trades waited for seconds. | `scenario stalled-custodian`; `SurgeTest` | `f00c94e` |
| A short trade followed the credit that funded it within milliseconds, so a custodian could [measure a sub-account](timing-leak.md). | Reading a custodian's statement; `PauseTest`, `TimingLeakTest` | `e1ef301` |

## Replication and links

| Bug | Found by | Fixed in |
|---|---|---|
| Timers on one grid rounded away the election's jitter, so followers split the vote and a failover took 1.6 s, not 1.1. | The first run of a group in memory | Before the module's first commit, `f63864f` |
| Under a steady trickle of entries, followers stayed one entry behind for ever. | `LinkTest` | `a7aa834` |
| Timeouts counted a host's own stall, so one stall shared by a group's hosts unseated its leader. | `bench`, on the overloaded full network | `a27c961` |
| A replica that heard nothing after installing a copy was never visited again, so its timers stopped. | Reading; `RejoinTest` | `028b7ea` |
| A parent far ahead of a child dropped that child's logged messages while its leader counted them as held. The link stayed deaf, even to claims, until the next election. | Reading; `LinkTest` | `6bcacd7` |
| A leader that reached its group but no neighbour kept the lead, so one replica's fault cut off its whole ledger. | Writing the chaos faults; `DetourTest` reproduces it | `d7a6e50` |
| With one replica down, a new leader whose only follower got the term's first entry in a copy never committed it, so the ledger stopped until the third returned. | The simulator, on one seed in 28,000; `ConsensusTest` | `9f84c17` |
| In a group of five, a follower that gave up on a leader's closed connection told a rejoining peer that it had no leader. So an emptied disk could rejoin while that leader still counted its acknowledgements. | Reading the election after a hang-up against the rule for rejoining; `RejoinTest` | `9598890` |
| Old data directories copied onto every replica were served from while no parent could be reached, with stale reads and false expiries. A change of leader could then hide the gap for good. | Reading the manual's caveats; `UnheardParentTest` | `ad3ec0d` |
| A fresh read that met a damaged page of outcomes was never answered, and an event stream went quiet while its heartbeats carried on. | Reading; `HistoryOnDiskTest`, `DeskApiTest` | `ef4b52f` |
| A page of history that was replaced from a peer was never synced, so a power cut brought the damage back. | The simulator, on seed 930238; `HistoryOnDiskTest` | `60c5e77` |
| A replica reported itself caught up while pages of its postings were still missing, so disk faults that came one at a time destroyed a page's last copy. Balances were not affected. | The simulator, on seed 40060353, the only failure in 68,000; `HistoryOnDiskTest` | `821de92` |
| Nested signatures in a forwarded request overflowed the decoder's stack, and any neighbour could send them. | Reading; `DecoderFuzzTest` | `113ef4b` |
| A leader with a [slow disk](slow-disks.md) kept the lead, so one ill replica made its ledger's outcomes late. | The outside check; `SlowDiskTest` | `9d0496e` |
| No election ended while syncs took 120 ms or more. | Testing that fix; `SlowDiskTest` | `9d0496e` |
| A ledger whose clients' batches queued before its log refused nothing, so sellers were answered after their deadlines. | `scenario squeeze` on 16 cores; `WriteTest` | `d969e16` |
| That fix's threshold was a quarter of the backlog's limit, so under a low limit a dozen waiting requests refused sound sales. | The simulator, on five seeds in 100,000, such as 43060880; `WriteTest` | `1b54971` |
| In a group of five, [three successive disk losses](rejoining.md#three-disks-two-at-a-time), never more than two at once, could lose a committed entry. | The simulator, on seed 44033029, the only failure in 100,000; `SuccessiveLossesTest` | `8261345` |
| One bad disk could lose a page of postings everywhere. After a restart, both its peers took its copy of the ledger, which lacked the page, in place of their own unapplied entries, which would have made it. Balances were not affected. | The simulator, on seed 45047718, the only failure in 51,000; `HistoryOnDiskTest` | `0e5ff55` |
| That fix helped only a log that reached the copy's position. A copy that had gone further still replaced the last entries that could make a lost page. | The simulator with [relapses](simulator.md#one-bug-in-100000-seeds) at every ledger, on 2 seeds in 1,200; `HistoryOnDiskTest` | `92d2205` |
| A killed process left pages mended only in the cache, and the next start took them for durable. A power cut then cost that replica its snapshot and its log. With one other disk lost, the ledger lost committed entries and froze. | The simulator, on seed 46022951, the only failure in 100,000; `HistoryOnDiskTest` | `ca4faf2` |
| In a group of five, a paused candidate or leader counted what a lost disk had said, so a term had two leaders, or a write on two disks was acknowledged. A late answer let three replicas without a saved write elect a leader. | Reading the manual's caveats; `GroupOfFiveTest` | `1af77bd` |
| A follower's forwarded batch that was lost and sent again was committed after later ones, so a cancel or a hold could miss the instruction before it. | Reading; `WriteOrderTest` | `dbace09` |
| That fix stalled a follower's writes for seconds after a pause, failed three in four of them at 1% loss, and could hold the loop. | Reviewing it, and timing the waits; `WriteOrderTest` | `220512f` |
| Replacing a large snapshot freed its blocks at once, and held every sync on that disk for up to 53 ms ([large ledgers](large-ledgers.md#the-53-ms)). | `scenario large-ledger`; `FileDiskTest` | `8884f11` |
| A page of 10,000 open instructions held the loop for up to 103 ms. | `scenario large-ledger`, once it asked for one | `5036f50` |
| Eight slow downloads could each keep an old version of a whole ledger, outside its memory limit. | Reading; `SlowDownloadTest` | `e534c83` |
| A new leader had no connection to its neighbours, so a hub made hundreds of handshakes in the middle of a failover. | [Losing a site](failover.md#losing-a-site); `PeerNetworkTest` | `3d75540` |
| When a site returned, all its replicas copied at once, and stalled the leaders' hosts. | The same; `CatchUpTest` | `5e4ef14f` |
| With syncs beside the loop, a replica said that it had caught up one sync before its disk held what it had missed. | The simulator, on seed 61099416; `SyncBesideTheLoopTest` | `e543b1ef` |
| Syncing history ahead read back pages in a file that a snapshot had just deleted, took that for a lost write, and halted the host. Nothing was lost. | The simulator, on seeds 61019796 and 61072255 of about 100,000; `DiskShelfTest` | `ec425f05` |

## What we assumed of other software

These were found by reading our code against [its sources](../docs/start/assumptions.md).

| Bug | Read against | Fixed in |
|---|---|---|
| A fault in our callbacks did not halt the host. The library drops what the transport or state machine throws, and stops only its node when the store throws. | MicroRaft 0.9 | `42a72d6` |
| After a failed sync, a restart without a reboot believed the cached, lost batch. | What Linux does after a failed write-back | `42a72d6` |
| Pages of history were synced through a new descriptor, which need not report a failed write-back, so a snapshot could name a lost page. | `fsync(2)` | `42a72d6` |
| `join`, `provision`, `replace`, `certificate`, `credential`, `backup`, `audit export` and `package` left keys, tokens or names unsynced. Saving a file replaced links and devices. | `fsync(2)`, `rename(2)` | `1274be0` |
| A change of authority that was cut short between its certificate and its key left a pair that no command could open. | `rename(2)` | `1274be0` |
| A `Connector` kept trusting what an authority's file first said, even for new clients. | How TLS contexts are built | `1274be0` |
| A peer connection outlived its certificate. | When TLS checks dates | `42a72d6` |
| A neighbour could have 8 MiB gathered on each of 1,024 connections before it greeted. | Netty's framing | `9598890` |
| Strangers, or one credential, could hold all of a port's connections, and clients all of the process's descriptors. | The HTTP server's limits | `b63ef65` |
| Request heads, and the answers to pipelined controls of large blocks, escaped a credential's quota. A head could have thousands of fields. | Netty's HTTP decoder | `b63ef65` |
| A `100 Continue` could overtake an earlier reply, and after a refused `Expect` the next request was taken for its body. Requests after `Connection: close` were carried out. A slow reader could lose a connection's last reply, and a cut HTTP/1.0 download looked whole. | Netty's HTTP decoder | `b63ef65` |
| A start used files that had been copied into its data directory, and never synced them. A power cut eight minutes later emptied its settings, and it could not start again. | `fsync(2)`, after the outside check met it; `FileDiskTest` | `dca5943` |

## The API and the commands

| Bug | Found by | Fixed in |
|---|---|---|
| Error codes with a one-letter word were misspelled on the wire, as in `not_aleaf`. | `OpenApiTest` | `aa8d083` |
| One client with many connections could fill a replica's heap with unfinished bodies and unread replies, or hold its loop with roll-ups. | Reading the limits together | `bc5d6be` |
| A caller with no token could queue 35 KB for each pipelined request for `openapi.json`, and look-ups of blocks escaped a credential's quota. | Reading; `BadRequestTest` | `00fae09` |
| `follow` never ended when its reader, such as `head`, had gone. | Running it | `e25207c` |
| `down` returned while a killed process still held its ports and its lock. | `UpAndDownTest` | `816dcc5` |
| A replica restarted by hand with `node` was unknown to `up` and `down`, so `down` left it running. | `UpAndDownTest` reproduces it | `f1b37b1` |
| Local networks took ports that some systems hand out themselves, so nodes failed to start. | `chaos`, on other machines | `353fac2` |
| `bench` met a holding with a wrong check digit only after starting the network, and named no row. | Running it on such a workload | `64f5356` |
| A reference of `.` or `..` was accepted, but browsers and `curl` drop that path segment, so they could not look it up or cancel it. | Reading, for the console | `93a355c` |
| `instruct --out` wrote tickets, which let their holder take a trade, to a file that every user could read. | Reading | `b79c7d7` |
| `backup` replaced the last good file before it had checked the new one. | Reading; `WholeFileTest` | `b79c7d7` |
| A replica that was behind answered 401 to a newly issued token once eight such requests waited. An upload or a resent write that met a revocation was answered 401, although rows or an earlier copy had taken effect. | Reading; `ChangingCredentialTest` | `de4ae71` |
| `instruct FILE --out`, to a folder that did not exist, uploaded every row and then failed with only "no such file or folder". | Following the manual from a fresh clone | `482e612` |
| `credential issue --out`, with another credential's file, failed on `token_sha256`, which the user never gave. The join and restore runbooks left keys and books in the checkout, where Git did not ignore them. | The same | `8376ee3` |
| A past or far settlement date was refused as a bad "deadline", although none was given. | The same | `9debb6d` |
| A replica with no leader refuses issued credentials, so Prometheus, set up as the runbook said, lost its metrics just when the quorum was lost. | Running the example rules in Prometheus | `5d5fa5e` |
| An idle replica's sync time grew with no sync, so the rule for slow disks saw an infinite mean. | The same | `5d5fa5e` |
| A command whose output could not be written, as for a statement on a full disk, exited 0. | Reading; `ReleaseIT` | `ad84d5e` |
| The console's Next did nothing after Show was pressed twice. | Reading; `ConsoleTest` | `67d48f9` |
| Two `replace` commands at once in one folder both succeeded, but one's change to the plan was lost, so later certificates went to a retired machine. | The outside check; `ReplaceCommandTest` | `cbc6b4e` |
| Other commands raced in one folder too. A failed `credential issue --out` deleted the token that another had just issued, and a second `up` advised deleting a network that was being funded. | Looking for that kind; `ClientCommandsTest`, `UpAndDownTest`, `FolderLockTest` | `bba053e` |
| A raw HTTP control that named no revision was unguarded, so its late copy could undo a later control. | Reading the manual's caveats; `LateCopyTest` | `02eabb3` |
| A short pipelined request overtook a long batch that was sent before it, and a read could miss the write before it. | Reading; `RequestOrderTest` | `7f4fa81` |
| A column called `On Hold` or `Settle Date` was skipped as the user's own, so its rows went ahead unheld or early. | Varying the files; `CsvTableTest` | `077ff59` |
| In a comma-separated file, `1.000` shares for `2.500` were read as one share for 2.50, though nothing showed the decimal mark. | The same; `NumberSpellingTest` | `d714cf4` |
| `North` and `north` were two sites, so a majority of replicas could be put in one place. | The same; `MachinePlacementTest` | `c8e95ee` |
| `credential issue --out`, with an old file, brought a revoked token back to life once the ledger had forgotten it. | Reading the manual's caveats; `ClientCommandsTest` | `0450475` |
| A new event stream was silent while a slow leader confirmed it, so its client took the replica for dead. | The outside check | `8ff4bfc` |
| `drain` with a child in its body drained the whole ledger. A stale condition showed revisions, sums past 63 bits were capped, and a fault after a commit said that nothing had changed. | Reading the manual's caveats | `987305b` |
| One fast clock called an open statement final, with two different closings. One slow clock refused a period that had begun. | Reviewing a change to the outside check; `StatementApiTest` | `2ac603f` |
| One wrong clock also made a dry run refuse sound rows, and misjudged which locks were overdue. | The outside check; `WrongClockTest` | `c4fa615` |
| The console refused a token that had only just been issued, if its replica was a follower that had not heard yet. It did not try again when told to. | One failure of `ConsoleTest` on a busy machine, then forced | `5fcb3bd` |
| Unknown columns, stray quotes and separators, joined files, `GBp` and two-digit years each [changed or lost instructions](misread-files.md) with no error. | Trying ordinary files; `CsvMeaningTest` | `f25cbc1` |
| Two references became one under the `C` locale, and one became two between JSON and CSV. Another `--deadline`, or an idle option, was accepted and dropped. | The same; `ReleaseIT`, `ClientCommandsTest`, `IdleOptionsTest` | `44caf0f` |
| A listing missed rows whose status changed between pages, and a semt.002 marked complete was pieced together from different moments. | Changing the books between pages; `ListingTest`, `SnapshotsTest` | `271286b` |
| A sese.024 guessed at matching, a repo was confirmed as `TRAD`, and a statement to 9999-12-31 was refused. | Ordinary use; `FilesTest`, `StatementApiTest` | `271286b` |
| A look-up said `locked` after the other party was told `settled`, and a party with one leg booked was told that its lock was kept. | [Cutting off a custodian](false-answers.md); `LookUpTest`, `WaitingViewsTest` | `31b0ae4` |
| A restore booked a move twice, and waited for ever for a child that had left. A forgotten token could be issued again. | Following the runbooks; `RunbooksTest`, `RecoveryTest`, `CredentialsTest` | `eb2666a` |
| `status` said that none of 2,001 serving replicas answered. | Running it; `ReplicaPollTest` | `692b328` |
| A torn write ruined synced batches on its page, and a rotted last batch passed for a torn one. A replica that held what a vouch had lost spun for ever. | Damaging real files; `DamagedTailTest`, `RejoinTest` | `a229343` |
| A start replayed the log under whatever code was running, and a changed constant silently lost acknowledged sales. | [Changing one constant](changing-the-rules.md); `RulesTest`, `StoredBooksTest` | `02eafb1` |
| A lower priority took the funds of a higher one that was paused, refunded or backing off. | `BusyDayTest`; `PriorityTest` | [Liens](priority.md) |
| Once idle connections had no heartbeat, a hung neighbour counted as connected for ever, in the console and the metrics. Asking now sends a probe. | `ConsoleTest` | [Pacing commits](pacing-commits.md) |
| `audit verify` believed false debits in suspense, and failed true ones against a later statement. | `ForgedJournalTest` | [Its page](bugs/audit-trusts-suspense.md) |

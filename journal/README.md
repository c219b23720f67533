# Journal

Why Tidewater is the way it is. Each page takes one decision: the problem, the options, what was measured and what we got
wrong. Figures here date from the decision, and [docs/](../docs) describes the present. A figure that was "recorded at" a commit
was first written down there, from a run on that code or on code shortly before it.

To begin, read [who decides a trade](who-decides-a-trade.md), [the keeper](keeper.md), [the timing leak](timing-leak.md) and [where the time goes](where-the-time-goes.md). Within a subject, a later page may replace an earlier one's design.

## The protocol

| Page | Question |
|---|---|
| [Who decides a trade](who-decides-a-trade.md) | Why does the cash root's log decide, and not each hop's clock? |
| [A trade in four trips](four-trips.md) | Can the buyer lock first, and what does that cost in liquidity and privacy? |
| [Quick retry](quick-retry.md) | How can a failed attempt be tried again before its cut-off? |
| [Lost secrets](lost-secrets.md) | What if a ledger crashes just after it learns a secret? |
| [Secrets and links](secrets-and-links.md) | How are secrets derived, and what must links carry, for matching, rebuilds and rolling upgrades? |
| [The seller's tag](the-sellers-tag.md) | What keeps a bank from putting a stranger on one side of a trade by name? |
| [A leg to come](a-leg-to-come.md) | What is a trade called that has settled, when only one leg has reached its ledger? |
| [Limits](limits.md) | Which faults break no promise, and why? |

## Matching

| Page | Question |
|---|---|
| [Matching by name](matching-by-name.md) | Which ledger decides a match, and how does a due trade need no note? |
| [What a user says to trade by name](choosing-by-name.md) | What selects matching, without breaking programs that wait for a ticket? |
| [One matcher](one-matcher.md) | How does one matcher keep a stranger from taking a namesake's place? |
| [Crossed twins](crossed-twins.md) | When may two different common ids match? |
| [Agreed terms](agreed-terms.md) | How do two sides compare names and dates through a ticket, and where is a field described? |
| [A counterparty is one ledger for good](one-ledger-for-good.md) | Who gets the open trades when a card is revoked, and its name is given to another? |
| [Room for allegements](room-for-allegements.md) | How can full tables of offers always drain? |
| [Carrying notes](mailbox.md) | How do two counterparties talk through hubs that must not learn who they are? |
| [One trunk between two institutions](one-trunk.md) | How do funds match by notes without showing which of them trades? |
| [One pool of boxes for an institution](one-pool-of-boxes.md) | How do funds match by notes without showing how many they are? |
| [Wide notes](wide-notes.md) | How do bodies share a note, and which cipher seals it? |
| [Cheaper names](cheaper-names.md) | What does a trade by name cost beyond a ticket? |

## Liquidity

| Page | Question |
|---|---|
| [Liquidity lockup](liquidity-lockup.md) | When is a balance locked, and who gets it when there is too little? |
| [Priority](priority.md) | How are funds kept for a higher priority through a pause, a refund or a back-off? |
| [Reservations](reservations.md) | How are funds kept for those who wait, within bounded memory and work? |
| [Liens and passes](liens-and-passes.md) | How long may a higher priority keep funds from others, and who may pass it? |
| [One allocator](one-allocator.md) | Who gets an account's funds, and how long is a counterparty waited for? |
| [Gridlock](gridlock.md) | Can a ring of trades with no spare cash settle? No design that we tried keeps the promises. |
| [Parts](parts.md) | How can a short trade settle some of its value? It also has the design of netting rounds, which are not built. |
| [Reallocation](reallocation.md) | How can a party change its own accounts on a matched trade? |
| [Unmatched sales](unmatched-sales.md) | How are sales that nobody answers kept from stopping other people's trades? |

## Privacy

| Page | Question |
|---|---|
| [What leaves an institution](what-leaves-an-institution.md) | Which fields leave an institution, and can they depend on its split? |
| [The timing leak](timing-leak.md) | How long must a funded trade pause, so that it does not point to its credit? |
| [Blurred proceeds](blurred-proceeds.md) | How can holders get exact dividends, while the roots that carry the cash learn no holding? |
| [Pauses and desks](pauses-and-desks.md) | Which credentials must make a trade pause when the whole ledger was short? |
| [Pauses and turnover](pauses-and-turnover.md) | Why did a backlog, a dealer and tight cash settle late or not at all? |
| [Desks on one ledger](desks.md) | Where is a credential checked, and what does a desk learn from a ticket that another has used? |

## What a desk uses

| Page | Question |
|---|---|
| [Business days, fails and instruments](business-days.md) | How does every ledger learn a calendar, and how is a failed trade tried again? |
| [Days, moments and missing deadlines](days-and-moments.md) | How is a day told from a moment, and a stated deadline from none? |
| [Corporate actions](corporate-actions.md) | How is each holder paid a dividend once, through a tree that hides its holders? |
| [Four eyes](four-eyes.md) | Where does something wait for a second person, and where is who did what kept? |
| [A reference has one state under four eyes](one-state-a-reference.md) | What becomes of a reference that waits for approval? |
| [At most once](at-most-once.md) | What stops a late copy of a write, and how is a refused one tried again? |
| [Answers that were false](false-answers.md) | When must a look-up ask other ledgers, and whom can a restored ledger do without? |
| [True listings and messages](true-listings.md) | How does a listing miss no row, and what may an ISO 20022 message say or leave unread? |
| [Roll-ups](roll-ups.md) | Which totals are kept running, and what do they cost a trade? |
| [Files](files.md) | Who reads a file, what becomes of its good rows, and how is a long account named? |
| [Stated terms](stated-terms.md) | Which terms of a file or a form were dropped with no word, and what becomes of them now? |
| [Declared totals](declared-totals.md) | How is a damaged file told from a whole one, when their bytes can be the same? |
| [Misread files](misread-files.md) | Which columns are passed over, how is a shifted cell seen, and when are two references one? |
| [The ISO 20022 link](iso-link.md) | How do messages become one block, how is each change pushed, and how is a hold safe to send again? |
| [A truthful console](console-truth.md) | How does a page add up, and know that its figures are old? |
| [Client connections](client-connections.md) | How does a client tell a paused replica from a slow one? |
| [One reader of set-up files](set-up-files.md) | How do positions and announcements get the guards of instructions, and a position get booked once? |
| [A payout needs proof](proof-of-positions.md) | When may a ledger pay a dividend with no word from its operator? |
| [Market claims](market-claims.md) | How do two parties come to the same claim? |
| [Rechecking a feed](feed-recheck.md) | How is a change pushed when nothing has touched its instruction? |

## Overload

| Page | Question |
|---|---|
| [Timeout squeeze](timeout-squeeze.md) | What does overload do to deadlines, and where is the excess refused? |
| [Pacing by lag](pacing-by-lag.md) | Can one mechanism replace the five controls on overload? |
| [Windows, not rates](pacing-by-window.md) | Why did a short stall cost a minute, and how is a crowd started? |
| [One line](one-line.md) | How do two ledgers refuse the same trades by name, with no word between them? |
| [Pacing trades that need notes](pacing-notes.md) | How are trades with no common id admitted under load? |
| [Last retries](last-retries.md) | Which accepted trades expire in an overload? |
| [One rule for a 429](one-rule-for-a-429.md) | When is a side refused, and why did an overload feed itself? |
| [One line, one window and one rule](one-controller.md) | Can one controller start and refuse every side, and why did an overload by name waste a third? |
| [A backlog or an overload](backlog-or-overload.md) | Why did a lost site refuse trades that the network could carry, and expire others? |
| [One budget of work](one-budget-of-work.md) | Why did an auction cause elections, and what bounds a host's turn? |
| [Long pauses and fair lines](long-pauses-and-fair-lines.md) | Why did a host's budget not save the auction? |
| [Slow syncs](slow-syncs.md) | How does a ledger tell slow disks from a queue? |
| [One hint for each guess](one-hint.md) | How did hints feed the queue that caused them, and can a guess do without? |
| [One lag for light and busy ledgers](one-lag-for-all.md) | Why did light ledgers accept the trades that busy ones refused? |
| [Cold starts](cold-starts.md) | What does a process need before it can carry half of its capacity? |
| [Noisy readers](noisy-readers.md) | How are reads kept from delaying the trades that share their loop? |

## Replication

| Page | Question |
|---|---|
| [The consensus library](consensus-library.md) | Why MicroRaft at first, and what had to be built around it? |
| [Failover](failover.md) | Why a Raft core of our own, and how is a silent leader noticed in a quarter of a second? |
| [Rejoining](rejoining.md) | How does a replica come back with a disk that may be old? |
| [A pact of two](pact.md) | How can a replica restart beside a dead peer, if its disk may be old? |
| [The log's time](log-time.md) | Which clocks does the log believe, and when? |
| [Confirming the books](confirming-the-books.md) | How does a replica know that a majority has its books before it answers? |
| [Slow disks](slow-disks.md) | What if a leader's disk is slow but not dead, or a vote takes longer than an election? |
| [Slow parts](slow-parts.md) | What if a keeper or a leader is slow, and never silent? |
| [Who judges a bad leader?](bad-leaders.md) | How does a group leave a leader whose own line is too slow to say so? |
| [Lost uplinks](lost-uplinks.md) | What if a leader reaches its own group but not a neighbour? |
| [The manifest](manifest.md) | How does a start know what its disk should hold? |
| [Whole pages](whole-pages.md) | How does a torn write spare what was synced, and how is rot told from a write that never ended? |
| [Lost files](lost-files.md) | How does a running process notice that its files are gone, without slowing a commit? |
| [Processes and connections](processes-and-connections.md) | Who does a certificate speak for, and how are 2,001 replicas packed? |
| [Membership](membership.md) | How do children join, machines move and keys change, with nobody in charge? |
| [Leaving a custodian](leaving.md) | How does an institution change its parents without showing its split, and survive a crash on the way? |

## Keepers and starts

| Page | Question |
|---|---|
| [The keeper](keeper.md) | Where does a ledger's memory live, besides its own machines? |
| [The keeper as a process](keeper-process.md) | How is a keeper placed, trusted and stored, and what does one command need to bring a ledger back? |
| [A keeper that syncs](keeper-syncs.md) | How does one keeper make the entries of hundreds of ledgers durable before it answers? |
| [Bookmarks](bookmarks.md) | Who remembers a write when the machines and the keeper go back, and what may go on without the referee? |
| [The wait while uncovered](uncovered-wait.md) | Can a bookmark take the place of an uncovered ledger's tags? |
| [One rule for a start](one-rule-for-a-start.md) | Who decides that books may serve, and how does a sign of loss outlive its own repair? |
| [Outcomes wait](outcomes-wait.md) | What may a child be told before anybody outside could show that it was lost? |

## Disasters

| Page | Question |
|---|---|
| [Restoring](restoring.md) | How does a ledger know that all its replicas have gone back in time, and whose word counts? |
| [Witnesses of a restore](restore-witnesses.md) | Who can confirm a restored ledger? |
| [Rebuilding](rebuilding.md) | How can a ledger that has forgotten its last work learn it from its neighbours? |
| [Rebuilding in step](rebuilding-in-step.md) | How does a hub or a root take millions of lost settlements within its usual heap? |
| [Wide disasters](wide-disasters.md) | How do both ends of a link compare their balances, and what did losing any set of ledgers show? |
| [Passing a root's seal down](root-seal.md) | Can an institution show a root that it has lost a transfer? |
| [Lost matches](lost-matches.md) | How does a rebuilt ledger know which instructions were matched? |
| [Restrictions that a restore loses](lost-controls.md) | How does a ledger avoid giving back a right that it cannot remember taking away? |
| [After a loss, always come back closed](coming-back-closed.md) | What does a ledger ask its operator, where it cannot tell what it has lost? |
| [Quarantine](quarantine.md) | How can desks send their lost requests again, with nothing done twice or to the wrong account? |
| [Epochs](epochs.md) | What may a request from before a loss still do? |
| [Guarding epochs](guarding-epochs.md) | How do we know that no old request acts? |
| [The new epoch in a user's hands](next-step.md) | How is a new epoch taken up, so that no old script acts, and how does an operator know the next step? |

## Upgrades

| Page | Question |
|---|---|
| [Changing the rules](changing-the-rules.md) | How is a log kept from other code than wrote it, and how does a ledger get to a new release? |
| [Switching while serving](switching.md) | How does a ledger change its release without stopping, or waiting for its neighbours? |
| [Going back from a level](going-back.md) | How can a ledger return to a release that speaks less, while its neighbours may upgrade? |
| [Upgrading from copies](upgrade-drafts.md) | How does an upgrade avoid trusting a stale copy? |
| [Tagged sections](tagged-sections.md) | How does a feature store its state without touching the rest, and how do old books still open? |

## History and size

| Page | Question |
|---|---|
| [History on disk](history-on-disk.md) | Where do outcomes and postings live, and how is a reference found without reading the disk? |
| [Index on disk](index-on-disk.md) | How is a new reference known to be new, with 500 million on disk and fixed memory? |
| [Trails](trails.md) | How does a statement read only its own account's pages? |
| [Cheap history](cheap-history.md) | How few bytes can an order, an outcome and a posting take, and where does their time go? |
| [Trusting pages of history](trusting-pages.md) | Which pages on a disk are the ledger's own, and how does a long reader keep them? |
| [Old postings in an object store](object-store.md) | Who moves them, and who knows? |
| [Forgetting](forgetting.md) | By which clock is a reference forgotten? |
| [One budget for memory](one-budget.md) | What bounds a ledger that shares its process? |
| [Large ledgers](large-ledgers.md) | How does a full ledger avoid stalls, catch up under load and stay within its heap, and what does the store cost? |
| [Forty million accounts](forty-million.md) | How small can an account be? |
| [A long day](a-long-day.md) | What grew with history and size, and what still does? |
| [An hour's memory](an-hours-memory.md) | Does a process's memory go on rising? |
| [Abridged blocks](abridged-blocks.md) | How does a small request that names a large block stay cheap? |

## The ledger's shape and cost

| Page | Question |
|---|---|
| [The shape of the ledger](shape-of-the-ledger.md) | How does one state machine play every role? |
| [The shape of `trade`](shape-of-trade.md) | How can a usual trade be one row and one path, and what goes in the next level? |
| [A flat ledger](flat-ledger.md) | How are open records and parties laid out, and what does loading ahead gain? |
| [A flat book](flat-book.md) | How are balances and postings laid out, and how is a large book read without a pause? |
| [Cheaper applying](cheaper-applying.md) | What work can a trade do without, why did that not halve its cost, and how is a long line woken? |
| [A cheaper path at institutions](institutions-path.md) | What can a usual side leave undone, and what did each saving gain? |
| [What an institution costs](institution-cost.md) | Where does its time go, and in what order does a date open? |
| [The largest institution's loop](institutions-loop.md) | What can leave a busy institution's loop, and what does moving it gain? |
| [Relaying bytes](relaying-bytes.md) | What did hubs and roots gain by working on bytes, why is the log no shorter, and what can one root carry? |
| [Checksums by runs](checksums-by-runs.md) | Why was an outbox's checksum dear, and how far are hubs and roots from their floor? |
| [Cheaper hubs](flat-hubs.md) | What does a hub spend on a message, and what did each saving gain? |
| [Cheaper roots](flat-roots.md) | What does a trade cost a root, and why is its loop never full? |
| [A match in one row](match-in-one-row.md) | What is the least that a root must touch for a trade, and how near is it? |
| [Roots at their limit](roots-at-their-limit.md) | Why did a full root's loop stand idle, and why did a new leader crawl? |
| [The busiest loops](busy-loops.md) | What fills a root's loop and a dealer's, and would shorter or shared messages pay? |
| [Lanes and a book](lanes.md) | How could one ledger use several threads and machines? |
| [Threads under one log](threads-under-one-log.md) | How should a root use its other cores: threads, or lanes? |
| [The client's path](client-path.md) | What does an instruction cost outside the ledger, and would a compact protocol pay? |

## Speed on one machine

| Page | Question |
|---|---|
| [Where the time goes](where-the-time-goes.md) | What holds the full network, and how far is that from the hardware's limit? |
| [Where the speed stops](speed.md) | What did fewer loops, more machines and overlapped applying gain? |
| [Waking cold](waking-cold.md) | How do 2,001 processes carry 5,000 trades a second on fewer cores? |
| [Syncing beside the loop](syncing-beside-the-loop.md) | Why did long bursts stall after a minute, and what may a host do while its disk works? |
| [Overlapping the sync](overlapping-the-sync.md) | Which frames may leave before the sync, and how is the collector sized? |
| [Pacing commits](pacing-commits.md) | How often should a busy ledger commit, and what should an idle one cost? |
| [Beats that follow the load](tempo.md) | How can one machine be both quick when calm and cheap when full? |
| [Cheaper commits](cheaper-commits.md) | Which work can a commit do without, and which designs did not pay? |
| [Packing a full machine](packing-a-full-machine.md) | How many loops and processes should `bench` run on 32 cores? |
| [The leap](the-leap.md) | Why does the wait on one machine leap after ten seconds, with cores idle? |
| [Leading together](leading-together.md) | Where does a turn go, and which ledgers should share a loop? |
| [Shared turns](shared-turns.md) | What does a trade cost outside applying, when many ledgers share a loop? |
| [Two visits for an entry](two-visits.md) | Where does the wait go, and what do the keeper, absent children and a distant site cost? |
| [The bytes that a trade writes](bytes-on-disk.md) | Why does a trade that logs 9 KB write 31? |
| [The tail on one machine](the-tail.md) | What do the slowest trades wait for while cores are idle? |
| [Coming back warm](coming-back-warm.md) | Why do faults cost seconds, and would an ahead-of-time cache help? |

## Separate machines and sites

| Page | Question |
|---|---|
| [Separate machines](separate-machines.md) | What does a process cost, which host, compiler and heap does it get, how do several machines drive one run, and what sets the ceiling? |
| [Three sites, by name](three-sites.md) | What the full network holds on separate machines, and what losing a site costs |
| [Placing for a lost site](placement.md) | Where do replicas and keepers go, so that either near site can be lost? |
| [A leader sends its log once](log-sent-once.md) | How does a root get past the limit of its link? |
| [Leaders that stay, and a paced return](steady-leaders.md) | When should a busy ledger change leader, and why is a lost site still slow? |
| [A starved leader leaves](starved-leaders.md) | How does a leader tell that it is short of a processor, without starting herds? |
| [A site returns as fast as there is room](return-of-a-site.md) | Why did the waits stay long for a minute after a site came back? |
| [The round trips without a near site](round-trips-without-a-site.md) | Does a trade then wait for any round trip that no promise needs? |
| [The fixed cost](the-fixed-cost.md) | What does a ledger spend whatever its rate, and which of that does nobody need? |
| [The target again](the-target-again.md) | Is anybody still told late at 100,000 a second while a site is lost? |

## Each release's figures

| Page | Question |
|---|---|
| [First settlement](first-settlement.md) | Which commit is the baseline, and what did it do? |
| [The speed of 0.1.0](speed-of-0.1.md) | What did the first release hold on one machine? |
| [The speed of 0.2.0](speed-of-0.2.md) | What did the second hold, and how did it compare with PostgreSQL? |
| [What the fixes of 0.3.0 cost](cost-of-the-fixes.md) | Did they slow a trade, and what do they refuse? |
| [What the keeper and the index cost](cost-of-the-keeper-and-index.md) | Does the burst still run, and at what price? |
| [Bursts and names](bursts-and-names.md) | The first figures for an auction, tight cash, trades by name, live upgrades and a rebuild |
| [What the fixes of 0.5.0 cost](cost-of-0.5.md) | What do the fixes of 0.5.0 cost in the full burst? |
| [The constants of 0.6.0](constants-of-0.6.md) | With which thresholds for overload, beats and leadership did it ship? |
| [What 0.6.0 costs](cost-of-0.6.md) | Did its fixes slow the burst? |
| [The cost of 0.7.0](cost-of-0.7.md) | What do its fixes cost a plain trade, and what else do they cost? |

## The checks

| Page | Question |
|---|---|
| [The simulator](simulator.md) | Do its faults reach the dangerous states, and would its oracle notice? |
| [Features in one simulated network](features-together.md) | How are payments judged where two features meet? |
| [Fresh seeds before 0.4.0](seeds-of-0.4.md) | Why did six of 700 fresh seeds fail? |
| [Chaos runs](chaos.md) | How are real processes judged from what clients saw? |
| [The outside check](outside-check.md) | What did faults on separate machines find, and what could the check not see? |
| [A meter for the plain trade](meter.md) | How is a fix kept from making every trade dearer unseen? |
| [Checks of work and heap](work-and-heap-checks.md) | How do we know that an input's work, and a full ledger's heap, are bounded? |
| [The rigs apart from the node](rigs-apart.md) | How are the test rigs kept out of the jar that holds money, and which checks stay twice? |
| [Quick CI](quick-ci.md) | How do all the checks run in a quarter of an hour? |
| [Loosened checks](loosened-checks.md) | Which checks were changed after they failed, and what do they demand now? |
| [Loosened checks of replicas](loosened-checks-of-replicas.md) | What do the checks of recovery, clocks and slow disks demand now? |
| [Checks changed for 0.5.0](checks-changed-for-0.5.md) | Which of the changed checks demand less than they did? |
| [Checks that were changed for 0.6.0](checks-changed-for-0.6.md) | Is each replacement as strict as the check that it replaced? |
| [The last checks of 0.6.0](last-checks-of-0.6.md) | Do the scripts of earlier bugs still pass, and does the archive work by itself? |
| [Checks changed for 0.7.0](checks-changed-for-0.7.md) | Which are weaker, and which changes has nobody else read? |

## Bugs

| Page | Question |
|---|---|
| [Bugs](bugs.md) | Which real bugs were found, and by what? Those since 0.2.0 have [a page each](bugs) |
| [What each release fixed](fixed-by-release.md) | Which bugs did 0.3.0, 0.4.0 and 0.5.0 mend? |
| [Leads that nobody has followed](leads-of-0.5.md) | Where should the next tester look? |

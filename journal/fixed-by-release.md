# What each release fixed

The changelog tells users what they gain and must change. These are the lists of fixes that went with 0.3.0, 0.4.0 and 0.5.0, as written then. Each bug has its page in [bugs](bugs).

## 0.5.0

### Keepers, starts and restores

- A restore no longer undoes a suspension, a drain, a revoked card or the rule of four eyes. A ledger that may have lost one comes back drained.
- A ledger halts, where it used to serve with confirmed work missing, if most of its disks are lost and its keeper has crashed or lost its own.
- Machines that go back together with their keeper, or that have none, now halt if they lack anything that a client was told. Each answer waits up to 50 ms longer, and for a round trip to a parent.
- A ledger that restarts, or whose keeper does, while its referee is away passes on claims and outcomes. An institution whose keeper returns confirms writes without its referee.
- A ledger's last disks serve again after a start on empty ones, even beside a replica that is still halted. A vouch for an empty disk is refused.
- A replica gives no copy of books that neither a peer nor its own disk confirms, unless an operator vouches.
- A damaged counter in memory ends the process, where it could give a wrong read.
- A keeper checks its files as it runs, and has a damaged run sent again.
- A busy ledger with an object store is covered again after its keeper restarts.
- `recover --hosts` waits until the ledger has heard from its parents, and `--neighbour-card` works on running replicas.
- `recover --even-if-running` always shuts the running replicas out. `recover` can go back to a keeper that was being replaced.
- `condition` says `halted`, with that alarm, while every disk is known to be old.

### Rebuilds

- A statement that begins or ends in a lost span stays provisional. Rebuilt books pass their audit against a parent's statement of any period.
- A buyer that had paid gets its shares, even if both roots and the seller were lost. A custodian that is rebuilt with its parent and its child no longer books a trade twice.
- Requests that are sent again after a restore or a rebuild neither match nor settle until the operator runs `clear-alarms`. So a cancelled instruction stays cancelled, and a settlement's legs go to the reference that settled them.
- A sale that had settled is refused, or held as a possible copy, if it comes again with a later deadline. `suspense allocate` books all the legs that it names, or none.
- After a rebuild, a read fails while a settlement that it might lack is held or in suspense. A child that the first rebuild did not know of gets its omnibus back, and its payer is debited once.
- After a loss, a move that may have been either booked or refused waits for an operator. A release that is sent again lifts no hold, so an expired payment is not paid.
- A matched trade is taken again after a loss though its day has since been closed, and one that had settled is not listed as a fail.
- A match outlives a rebuild. Neither side can cancel it alone, and an amendment or an acceptance that it had barred is refused again.
- An unmatched instruction by name does not expire between a loss and `clear-alarms`, so an amendment that had extended it can be sent again.
- After a loss, the cancel of an internal instruction and an unmatched amendment wait for the operator's ruling, since either may have had another answer the first time. So does an instruction or an issue that an older calendar or list of instruments may have refused. Only an operator can reject a move that is in doubt.
- After a loss, a fail that is recorded before `clear-alarms` has the cause `lost_work`, and is not called your own.
- Balances as they stand can be read while legs are in suspense, and are marked `in_doubt`.
- Books that went back and ran on no longer drop a transfer that only a lost child shows, and their rebuild names the whole lost span.
- The lost span includes any time that old books spent waiting for a parent. A move that awaited approval in the backup gets a new day. No posting is dropped before `clear-alarms`, so a lost raise of `postings_days` can be made again.
- An instruction that was corrected with `after_refusal` is taken when it is sent again after a loss. A possible copy is held even if only its cash is in suspense.
- `suspense decide --as refunded` is refused for a trade that the other root has booked, where it could leave that trade with one leg.
- A rebuild books its settlements a few at a time. Moves that fund each other can be approved after it, and a trade finds its legs though its counterparty has rotated its card.
- A rebuild compares the balances at both ends of every link. A ledger that differs from its parent serves nothing, and a child that differs is suspended.
- A sub-fund's payment reaches its receiver, even if every other ledger on its route was lost. A ledger that answers a rebuilt root late no longer has a settlement booked twice, or left with one leg.

### Matching

- An instruction never matches one with no common id while one with its own id is open. A pair with an id on one side only waits up to six seconds.
- A matched trade never changes its partner, even after a new card or a rebuild. A sale no longer expires at the deadline of a purchase that was withdrawn.
- A held trade with a common id matches when a short one would, after about five seconds. A block matches any amount within the tolerance.
- Allegements take about a quarter of the memory limit at most, and no number of them stops agreeing instructions from matching. Accepting many no longer stalls a ledger.
- An allegement also `resembles_own` if it shares its ISIN, its quantity or its amount with an unmatched instruction, and no ids tell them apart.
- Equal trades all settle even if only some have common ids and the desks instruct them in different orders. An instruction that ends too soon no longer hides another that fits.
- An amended instruction keeps its place among equal candidates, and a large worksheet holds up no urgent trade. A near miss is found whatever its date.
- A priority keeps its funds while unmatched tickets fill its counterparty's room, and through a stall anywhere inside an institution. A large trade's turn no longer lets a covered instruction expire.
- A day that is extended after its cut-off withdraws that day's fails. Dated trades no longer wait for distant machines as if those were busy.
- A trade by name that is sent after its cut-off, and so only waits for the next day, no longer gets `overloaded`.
- A note that is lost during a failover is sent again within seconds of its end.
- Under load, a trade with no common id that cannot be matched in time gets `overloaded`, where it used to expire.

### Days, amendments and files

- The console dates a payment or a free delivery by its own cut-off, not by that of trades. `GET calendar` gives the business day of each kind.
- An answer file marks rows that await approval, in a new last column. The console counts them apart, counts a carried fail as an exception, and says truly what became of a cancel.
- `HEAD` works wherever `GET` does, and `OPTIONS` on the health checks. `counterparty card` checks `--bic` and `--lei`. A free delivery against a trade is advised as `FRAP`.
- An amendment that says `hold` is always held. An amended instruction keeps its `instructed_at`, its fails and its place in the pages of a listing, and an earlier date adds the fails that it lacked.
- A CSV cell such as `'+44` gets a second apostrophe, so that a worksheet cannot amend `+44` in its place.
- Days go by the calendar's zone everywhere: in matching, in advices and in files. A settlement time that falls on midnight UTC, such as 09:00 in Tokyo, is kept as a time.
- A side by name that gives only a date settles only in business hours, whatever time or deadline the other side states.
- `amend --settlement-date` keeps a deadline that you stated, and a worksheet adds none.
- A payer whose date is only in its ticket is `scheduled`, and locks nothing before that date. An instruction whose day is closed later can still be amended and accepted.
- An approval no longer lifts the hold of a cancel that waits for its counterparty. A card or a rule that is asked for again has a new approval id.
- No version of an amended instruction can act again once the instruction has been forgotten.
- A file is refused if a row names two counterparties, gives a bond's quantity under `Units`, or has a number that may be cut or split. A seller's sese.023 keeps its `ALLEGEMENT/` or `AMENDMENT/`, and only a block's first row need name the counterparty.
- A worksheet no longer moves a block's cash to one account, and `accept` refuses two accounts for a payment.
- A file's answer shows amended terms, and a dry run refuses a second acceptance of one allegement. So does the ledger, even while the first waits for its turn.
- A desk's `fails` has those on its accounts, whoever instructed them. A matched trade gets its 60 business days on any calendar.
- A trade whose date has a time waits for the next opening if that day is closed later. A payment no longer settles on a day that is on record as its fail.

### Privacy and four eyes

- Tickets that name their parties work between ledgers whose cards were printed with `--name`. Such a card now shows its ledger's name too. If 0.4.0 printed yours, print it again and have it added, or give both BICs on both sides.
- A bank can no longer buy or sell in its client's place in a trade by name. Until both parties, the seller's custodians and both roots are upgraded, such a trade takes about 250 ms longer.
- A desk's purchase now bids like any other, so a bank cannot tell them apart. A desk no longer learns that another has used a payment's ticket.
- All the ledgers of two institutions now share one channel for notes, so a custodian cannot sort trades by fund. A card gains an alias that starts with `institution:`, which shows which cards are of one institution. An upgraded ledger tells its counterparties the same in a note, and a pair with old cards moves once it has no allegement.
- One pair's flood of notes holds up no other pair of the same two institutions. A payment's cut-off no longer shows a bank how deep its payer is.
- Two desks that overload their channel no longer lose a few trades that both had instructed.
- Under four eyes, a rejected or lapsed move is never booked, a waiting one keeps its reference, and a batch keeps its order. A matched trade that was rejected says so.
- An approval no longer lifts a cancel's hold, or uses up the reference. A wider tolerance cannot take a purchase past its threshold. Instructions that expire unapproved free their places.
- Trades by name go on after a ledger is rebuilt from before it rotated its card.
- An approver sees every term, each account's share and a new token's hash. `approve --file` refuses a file with marks in it.
- `actions` gives the figures of what was published, and the terms of a move that waited.

### Overload and limits

- A host takes new requests only as fast as it can apply them, and neighbours' messages go first. A batch that has waited 2 s for room gets 429. In a flood, a silent leader is replaced up to a second later.
- After an overload or a slow spell, a retry with a near deadline is refused, where it used to be taken and expire. One failover no longer makes an idle ledger refuse a trade with no common id.
- A quiet ledger no longer refuses a trade as `overloaded` for the lag of an outage that has just ended.
- A busy seller no longer loses trades by name whose buyers wait in an overloaded ledger's line.
- A ledger that is in most of a burst's trades is no longer shut out by the many small ledgers in its process.
- A large packed network's heaps no longer grow by gigabytes to shorten a pause, which caused elections in a burst. Add `-XX:GCTimeRatio=1` to the `jvm.options` of an older one.
- For 22 s after a queue, an instruction by name whose deadline is under 7.75 s away gets 429.
- Deep below disks that have long been slow, a ledger refuses a deadline that it could not keep.
- A mass expiry after an outage no longer holds up a process, and neither do clients' TLS handshakes.
- A process that is short of direct memory closes connections, where it used to halt.
- `limits --raise memory_mib` refuses while a replica runs that only its peers can reach.
- A ledger can have more than 10,000 clients. In a process of four or more ledgers with no limits, one ledger gets at most three quarters of the room, so a fund's dated sales no longer stop its ancestors.

### Backups, history and upgrades

- A ledger can come back to this release from a later one whose level no neighbour speaks.
- `recover` and `rebuild` say so if another release serves the ledger, as on disks from before an upgrade.
- A replica that has refused a staged release no longer halts soon afterwards.
- A replica refuses a release that could not start with its certificate, key or cards. One that was started early on an empty disk no longer blocks the upgrade. A backup from before an upgrade serves after it.
- A statement or a listing of one ISIN has its rows from before it was listed with decimals. A pause ends in time for a deadline that has come forward.
- A backup into a folder never rests on a damaged file, and no backup replaces another ledger's.
- A failed restore can no longer put false postings in statements.
- Statements and exports go on while postings move to the object store. A stalled upload ends at its time limit, and an idle ledger needs no object past its keeping time.
- `instruments --add` lists nothing of a file that has a conflict, and names the ISIN. `calendar` publishes unchanged settings again, and refuses to reopen a closed weekday.

## 0.4.0

**Lost work and wrong books**

- Machines that went back to a snapshot [lost confirmed work with no alarm](bugs/old-directories-unnoticed.md). A start now loads that work from the keeper, or halts.
- A process whose data was deleted, moved or mounted over [went on acknowledging writes](bugs/deleted-data-unnoticed.md). It now halts.
- A write could [succeed after it was refused](bugs/refused-then-succeeds.md), a move or an issue was [booked again a day later](bugs/repeat-books-twice.md), and a list of moves could run [out of order](bugs/late-first-copy-runs-out-of-order.md).
- A restored institution could [serve without a fund](bugs/forgotten-fund.md) that it had forgotten, and a restored ledger could [issue a revoked token again](bugs/restore-forgets-token.md).
- `restore` and `upgrade` could take [another network's data](bugs/foreign-disk.md).
- Damaged memory could give [a wrong answer to a read](bugs/diverged-answers-first.md), and [wrong books to a peer](bugs/unconfirmed-copy.md).
- Roots whose clocks were [all ahead](bugs/clocks-stay-ahead.md) logged that time. A keeper whose clock is right now stops them.
- `statement --out /dev/stdout >> days.csv` erased `days.csv`. Every command now refuses an open stream, or its own profile or backup, as its output file.

**Instructions and answers**

- A file passed for a whole one though it was cut in its last cell, had a number that ran on or a garbled reference, or held a message that was not read.
- [Named parties were ignored](bugs/terms-ignored.md), two sides could state different settlement days, and a buyer's advice lacked the seller's date.
- For a settled trade with one leg still on its way, a look-up said `locked` and [the confirmation was refused for good](bugs/confirmation-denies-settled-trade.md).
- A covered instruction could expire behind higher priorities whose counterparties were [absent](bugs/higher-payments-starve-a-lower-one.md) or [could not pay](bugs/counterpartys-outage-holds-funds.md). One that had only just been instructed could lose its funds to a lower priority.
- A spell of [slow syncs](bugs/slow-syncs-expire-trades.md) let funded trades expire.
- Pauses let funded trades expire where an account had to turn its balance over many times.
- `funded_at` gave the end of the pause, and an instruction whose account had been emptied stayed `pending` in place of `short`.
- The console could say that a hold had no effect when it had, and kept a form in doubt after the ledger had refused it.

**Availability and clients**

- An [old backup never served](bugs/backup-cannot-resume.md), and a child that was gone could [freeze its restored parent](bugs/gone-child-blocks-restore.md).
- A full ledger [stopped every other in its process](bugs/long-route-stops-packed-network.md). One that was full of finished instructions refused all work, yet said that it was ready.
- Leaders [drifted to a distant site](three-sites.md) and stayed. `provision` now lists the `leaders` in `node.json`; add them by hand to an older network.
- A node did not start under systemd's `ProcSubset=pid`.
- A client that shut down its side of TCP or TLS right after a request got no answer.
- A client ignored revocations if its CA file said `TRUSTED CERTIFICATE` or `X509 CERTIFICATE`, or held a replica's own certificate. The last is now refused: give the authority's.
- The Java client and the commands kept resending a request that a proxy had refused, and broke off a stalled download behind a proxy with no keep-alive.

## 0.3.0

| Area | What went wrong in 0.2.0 |
|---|---|
| Files | `1 000,000` was read as a million, and an unquoted `1,250,000.00` as 1.00. A cut-off row, or a block's second row, could lose its date and settle early, and so could a file whose column was ignored along with its twin. References that differ in how an accent is composed were booked twice. A dated row could take no ticket that was due before the cut-off |
| Refusals | A row, a `release` or a console form could be reported refused, and then act. A file could get 400 with rows open, and a repeat of an accepted sale 429. A resent batch of moves could run out of order. A write that lay at a paused replica could act after its retry was refused. After a reset connection, the console advised a second sale |
| Time | A pause or a wrong clock could backdate postings, settle a trade or a transfer after its deadline, change a final statement, or stop settlement for hours |
| References | A jump of the clocks, a second restore or the largest `keepMillis` made a ledger forget them, and book a repeat |
| Upgrades | A stale, empty or damaged copy, or the drafts of an undone run, lost acknowledged writes. An upgrade could drop a restore's mark or the memory limit |
| Disks | Another network's disk could overwrite sound ones. A missing segment or snapshot went unnoticed, and `vouch` accepted it. Two swapped disks lost writes. An unreadable sector or a rotten new page of history halted the process, and another ledger's page passed for its own |
| Replicas | One that ran out of direct memory, or whose books had diverged or whose tables were damaged in memory, answered from the wrong books. Slow hosts held elections without end |
| Going back in time | Old books could be served as fresh, and old directories went unnoticed unless a link had moved. Restored or empty neighbours confirmed each other's old books, and some current backups never came back. A disk that returned after a wrong vouch or a restore could be spliced into the log |
| Access | A restore, a replacement or an old operator's folder could bring back a revoked key or token. A stuck follower went on serving one, and clients sent tokens to revoked certificates. A pipelined revocation could overtake the issue before it |
| Privacy | A custodian saw which credit funded a fund's trade, and a desk could find what the others held, count a supervisor's work for them, and tell that one had used a seller's ticket. Look-ups showed the parents when an internal trade was open |
| Memory | Cancels of large blocks, blocks with a priority, deep holdings, many busy desks and some large reads could exhaust a replica's heap |
| Stalls | A follower that lagged could stop all writes. Credits to blocks could hold a ledger for a minute, and messages about hundreds of them for seconds. A copy over a slow link never ended, and resends filled a narrow line between ledgers until trades expired |
| Priorities | A lower priority could take the funds at a settlement date, in a stall or a failover, or from a block's credit. Small payments could starve a larger one. A funded crowd could gridlock, and dated payments expire behind others whose receivers were away |
| Deadlines | Outcomes came late behind an overloaded buyer's bank, between distant replicas, and under skew. Share transfers expired while the cash root was down. Retries after a stall could take 10 s |
| Commands | An interrupted `restart`, one bad process or an empty `node.pid` stopped sound processes. `up` issued money on a provisioned network. `cancel`, `advice`, `condition` and `excuse` could claim what was not so, and `audit verify` could fail sound books |
| The Java client | Calls could hang after `close`, in a download from a lost replica, behind a proxy, or when the leader was out of reach. Outcomes could come seconds late when it moved between busy replicas. Overload could reorder a long list of moves, and a listener that threw an `Error` got its event again |
| Proxies and wrappers | Behind a proxy, a file that took over 25 s, or another call over 6 s, never succeeded. A gateway's error in JSON hid that a write was in doubt. A bare ISO message such as `IntraPosMvmntInstr` was skipped in silence |

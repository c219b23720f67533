# The shape of `trade`

The records, the packages and the word of blockers are built (`adc6c81d`, `3d3cf521`). They changed no behaviour and gained no speed. [What is left](#what-is-left) is a design, and [a later page](institutions-path.md) says which of it was built and what it gained. The figures under the next two headings are from `6aef3980`, or from a prototype on it.

## The problem

Institutions do 70% of all applying: 75 of 107 µs a trade at each replica. No part of that is hot. A usual side is a row of about 77 fields in five inherited classes, a record in a `Relay`, a listing, five sweeps' entries and a timer. Each message asks revocations, the allocator, rescaling, the guess and the calendar whether they have anything to say (`Phases.advance`), and nearly always none has. Each command first polls every timer.

A prototype kept a usual side in one row of 26 words, with one method for each message, and took 46 µs for 75. It was a second path beside the first. On anything unusual it replayed the side through the general code with its sends muted. In an overload it gave wrong answers, and a backlog took every side off it just when speed mattered.

The same row also blocks two features. It has one hash and one outcome, so a trade cannot settle in parts. And one slot holds every reason for a hold, so a record date cannot bar an ISIN without meeting approvals.

## Options

| Option | Verdict |
|---|---|
| Tune the general path | Tried twice, for no gain |
| A fast path that hands down | 0.61 of the time, but every rule is written twice. No |
| Three objects for each side | The cleanest, and three cache misses for one. No |
| Three records in one flat row, with a small handle for each | The first design. `TradeBudgetTest` counts with no escape analysis, so a handle would take about 96 bytes for 32. That is an estimate: it was not built |
| **Three records in one flat row, behind one handle** | Chosen |

## The records

One `Rows` table holds open instructions. One handle, `InstructionRow`, serves a whole row, and verifies its checksum once. The agreement and the attempt are interfaces of that handle, `AgreementRow` and `AttemptRow`, each in its own package. An interface's fields are private to it, so passing from one record to another costs nothing, and `agreement` and `attempt` cannot see the instruction.

That has two prices. An interface's setters are public, so `ArchitectureTest`, and not the compiler, says who may move a leg or change a pairing. And whoever has the handle sees all three records.

The instruction's own words are in `InstructionRow`, `LegsRow` and `DatedRow`. `WaitRow` has those that it lends to `funding` and `admission`. The allocator's `Claimant` is still a base class, which keeps its setters inside `liquidity` until claims become side records.

| Record | Holds | Knows nothing of |
|---|---|---|
| **Instruction** | Client, reference and stored order; its number; each leg's accounts and units in force; its window; course (wanted, cancelling, finished); phase; **blockers**; milestones | Hashes and locks |
| **Agreement** | The counterparty's number; its `Pairing`; the hash and the secrets; the agreed date | Accounts |
| **Attempt** | The state of each leg (open, expecting, locked, booked); cut-offs; tag; decoy; rung; failures | Clients, holds, dates, matching and recovery |

An agreement's hash, secret and date are replaced together, by a guess, an offer, a match or a rebuild. Only its `Pairing` moves by itself:

| `Pairing` | Has a hash to try |
|---|---|
| `BY_TICKET`, `GUESSING`, `PAIRED`, `MATCHED` | Yes. `PAIRED` may still go back to `WAITING`, or on to `UNANSWERED` |
| `WAITING`, `LISTED`, `UNANSWERED` | No. The old hash stays, since an EXPECT may still be out under it |
| `FOUND` | No: it has settled, and only ends |

The **window** is when the side opens and its deadline in force. It is not part of the agreement, because `Days` carries it over under the same hash. Nor are the units in force: a match may set the cash, and a new scale or a split the quantity. A match never changes the stored order.

An instruction has at most one live attempt, which lies in its row. Parts need no more, since a part starts only when every record of the last has ended. They add a side record with the quantity delivered, and derive each part's hash and amounts from the agreement. So `Attempts`, the one class that runs every attempt, sees an instruction only as a `Party`. It reports each step to a `Sponsor`, which funds and paces it.

### Blockers

A blocker is one bit, with one owner. Only its owner sets or lifts it. **No attempt starts while a bit is set,** and no blocker ends a lock.

| Blocker | Owner | Set while | Withdraws its EXPECT | Answers a READY or a bid |
|---|---|---|---|---|
| `HOURS` | `calendar` | It is `CHANGING_DAY` | Unless that lapses | No |
| `UNMATCHED` | The agreement's `Pairing` | `awaitsMatch` | Yes | No |
| `HOLD`, `APPROVAL`, `REJECTED` | `HoldState` | Its cause says so. `APPROVAL_AND_HOLD` is two bits | Yes | No |
| `DATE` | `calendar` | Its window has not opened | Yes | Yes |
| `INSTRUMENT` | `instrument` | It awaits a new scale | Yes | Yes |

Each gives up its claim on funds, but `INSTRUMENT` only once its EXPECT has ended. A record date will be one more bit.

`HoldState` stays whole, since clients see one revision and one holder for all its causes. A revoked card places an ordinary hold, and raises that revision. A bit of its own would change what clients see, so it has none yet.

A pairing and a hold write their bits as they change. The calendar's and the instrument's bits are still worked out at each advance. No snapshot stores the word. `Phases.begin` checks that it is zero.

One trap: a calendar may change back while a side waits for its EXPECT to end. A review then lifts `HOURS`, though the side is still `CHANGING_DAY`, and a restore would set it again. So `Days.awaitNewHours` keeps the bit. That was found by reading, and no test shows it.

**`Phase` stays too,** as the one place where a side is now. It cannot be worked out from bits: it names the queue to leave, and it may lag the clock.

| Phase | Is |
|---|---|
| `CHANGING_DAY`, `UNMATCHED`, `HELD`, `SCHEDULED` | Blocked, by the first of these. `UNMATCHED` may also be in the pacer's line |
| `SHORT`, `PAUSED` | A wait in `funding` |
| `STALLED`, `NO_ROOM`, `IN_CROWD`, `IN_LINE` | A wait in `admission` |
| `RESTING` | A back-off, making way, or a guess's long pause |
| `ASKING`, `LOCKED` | A live attempt |
| `ENDING` | Cancelled, expired, booked or from before a loss. `PREDATES_LOSS` is never lifted, so it is no blocker. `AWAITS_CLAIM` only informs |
| `DUE` | Between two of these, within one command |

With no bit set, `Phases.due` asks in today's order: funds, the pause, a stalled or full parent, the back-off, and then the queue.

## Packages

[The architecture](../docs/internals/architecture.md#an-instructions-packages) lists them in their order. No part is given `Parties`, which only wires them. Three things differ from the first design.

| First design | Built | Why |
|---|---|---|
| `Phases`, `Arrivals` and `Departures` in `instruction`, with an interface for each package that they call | They are in `lifecycle`, after the parts that they call. A part calls back through `Driver` | One interface does for about six, and an owner who changes a method changes no interface |
| `Naming`, `Guesses` and `Revocations` join `matching` | They are `naming` | `matching` then knows nothing of rows |
| `Parties` ties each interface once all parts are made | Every field is final. The few calls to a part that is made later go through `Parties`' own fields | No setter can be forgotten |

## What it cost

The build before the split (`1565fb87`) against the same with the split and the blockers:

| Check | Result |
|---|---|
| `race`, institutions, one run each: by name, by ticket, with no id | 87.0 to 87.7 µs, 43.5 to 44.1, and 140.2 to 140.7. That is within the race's noise |
| Its digests of outcomes, balances and messages | Equal for all three |
| The simulator's digest, seeds 41 to 52 | Equal. So were seeds 1 to 20 across the split alone, and 21 to 36 across the blockers alone |
| A checksum of the 734,404 snapshot sections that those 12 seeds wrote | Equal |
| Bytes that institutions allocate for a plain trade by name, across the split | 25,685 to 25,445, since no `Party` or `Phases` is made for each call |
| Main lines of `ledger` | About 1,200 more. Imports are over 300 of them, and most of the rest is constructors and wiring |

The wiring shows what the locator hid: `Naming`, `Arrivals`, `Departures`, `Phases` and `Reception` each need 13 or 14 others.

## Traps

- **Order is behaviour.** The running digest folds every message in order. Keep the order of calls in `Phases`, `Sponsorship`, `Departures` and `Parties.runTimers`. A loop over a list of owners would change it, and would not inline.
- **Questions have effects.** `imposed` records fails through `Days.review`. `canLock` joins a line, `barrier` and `queue` enqueue, and `Rescaling.reviewBlocker` writes. Ask each as often as today.
- **`Changes.setHold` advances the side, and `InstructionRow.setHold` does not.**
- **There are two orders of causes.** Phases go by lock, change of day, ending, match, hold and date. A client sees a hold before a date, and a date before a missing match.
- **`ASKING` is not `EXPECTING`.** A held or paused side may have an EXPECT out.
- **Funds never withdraw an EXPECT, and neither funds nor a hold ends a guess.** A short side that is asked to lock joins the line in that same call. Each of these hides the split, or guards the pause.
- **A broken match restores the times, but not the cash** (`dropAgreedTerms`). Keep that.
- **Words are shared.** A ticket's heard date lies in `JOINT_DATE`. Each record's layout starts from the `rest()` of the one before, and two that start from the same one would overlap.
- **Snapshots store by place:** `Phase`, `Pairing`, a hold's cause, and the five sweeps in the order in which they are made. Keep the sections' tags and order too.
- **`heapBytes` decides `MEMORY_FULL`.** Keep its figures, whatever the new row takes.
- **Slots differ between replicas.** Order nothing by them. Listings and snapshots read frozen rows on other threads, so a handle takes its `Rows`, and is never shared.
- **Names are taken.** `Attempt` is in `protocol`, and `Instruction` in `command`.

## What is left

Owners are to push, and not be polled. A change of calendar, card, scale or headroom is spread by one paced cursor over the rows. Until the cursor has passed a row, a bit may be missing there. So the ledger has one counter of such changes, and each row the value at which it was last reviewed. If they differ, the row is reviewed before it acts, and a look-up shows what that review would do. The clock also ends pauses, guesses and business days, and timers are paced. So a row is reviewed as well once the earliest of those times has come. These two comparisons replace the questions at the top of `Phases.advance`.

### Extras

One word says which side records a row has: hold, earlier versions, days and fails, a block's allocations, a claim on funds, a place in the queue, a listing, loss, and later parts. Each is a table by slot in its owner's package. A usual side has none, so it ends by testing one word for zero.

- A guess is filed in one flat index by pair and id. It gets a listing only when its guess ends, or its pair is searched. It takes its age as it arrives, and `Choices.isInVain` must still count it.
- A side that is funded, with nobody waiting for that holding, takes no claim. One with a priority still keeps its funds. The record outlives the claim, since it holds a pause that is owed: otherwise a hold and a release would skip the pause. Recent credits are recorded as now.
- A hold's record outlives its release, for its revision and for `isDeferred`.
- Admission counts sides in flight for each route. A side gets a place only if it has to wait.
- An open side needs one timer, and its expiry too while it rests. Retries keep their own pace, so that no expiry waits behind them.
- Timers cannot be polled once an entry. A command makes work due at once: a credit marks a line, an answer frees room, and a timer is set to now. So each command compares the clock with one word, the earliest time due, which all such work lowers. Only then does it poll, in today's order.

### One hop, once

Today a party is a `Holder` under the institution's own `Relay`, so each leg has a second record there. That record is what lets a fund and its parent use one hash, and what decides an internal trade. The prototype sent straight to the link, and skipped it.

The rules of a hop (6, 7, 12 and 16) must not be written twice. So `relay` gets one flat table of legs by hash, which is also the hubs' flat relay, and a leg's row points at its holder's slot. A message then costs one search by hash. Instructions keep their own index by hash, since rule 10, a ticket's second use and recovery look for sides that have no leg open. If `Race` shows that this misses the gate, move the leg's words into the instruction's row behind the same flyweight, and keep one copy of the code.

### Side by side

Each is timed alone with `Race`. These may change the running digests, but two splits of one omnibus must still send the same bytes at the same times.

| Work | Must show |
|---|---|
| The flat table of legs | Hubs in 0.8 of the time |
| One agenda, one cursor, the counter of changes | One comparison for each command |
| Late listings | About a tenth of applying |
| Claims and places only for those that wait; one admission controller | No side record for a usual side |
| Vetting on a command's bytes; one search of the archive | |
| Cheaper notes and timers for trades that never settle | They are 4% of trades, and a fifth of applying |

Together they must bring institutions to 0.7 of today's time, and aim at 0.5.

# Level 3

Everything new between two ledgers goes in one level, 3, which stays open until the release. Levels 1 and 2 are recorded in `replica/src/test/samples/levels`, and never change.

| Carries | For | Asks of a route |
|---|---|---|
| The seal of a root's own transfer, passed down, and up again in testimony | Rebuilding a root with its child | Each link that it crosses. Without that, it stops there, as now |
| A note with many bodies, sealed by a standard cipher | Trades with no common id | Only the two parties, if a parcel keeps its size. Otherwise every hop, in a new type |
| `SPLIT`, in such a note | Parts | Only the two parties. [Each part is sought](parts.md#a-parts-secret) with the old `SEEK` |
| Cum or ex, and the transaction type, in an offer and in a guess's terms | Matching on them | Only the two parties. A side that states neither keeps today's hash. Guesses that differ in them fall back to notes |
| `RECORD`, `PROCEEDS`, `RETIRE`, `PRESENT`, and events in `PUBLISHED` | Corporate actions | Every securities ledger, before the first announcement |
| Events and steps in testimony, and a root's seal on a payment | Rebuilding across a corporate action | The same, and the link between the roots |
| A keeper's feed from a follower | A root that sends its log once | The keeper |

- A plain trade or transfer needs level 1, as now. So a network of 0.5.0 upgrades one operator at a time.
- Frames between one ledger's replicas need no level, since they switch together.
- A feature whose route is too old is refused by name, with nothing locked, or the trade goes on without it. It never waits for an upgrade in silence.
- `Levels.ofNotes` follows the route above level 2. It must give the sender's own level, since no hop reads a note. A sender uses the new form only once the counterparty's note has borne level 3, so a first note has the old one.
- `Dialect.concernsRoutes` turns true above level 2. Every ledger then sends SPEAKS, tickets bear their route's level, and `Levels.route` counts the cash tree, on which sellers' tags would then depend. So raise the level once, by itself, and keep a route's level for each tree. Corporate actions ask only the securities tree.
- As built, a link offers level 3 only once it has brought a message, since `Enquiries.mayBeEmpty` takes a link that has not moved as a sign of empty disks. Tickets stay at level 1, since no instruction needs more.
- Level 3 binds once it has been said, since 0.5.0 cannot open these books anyway. While level 3 is open, two builds that speak it must not meet.

# The shape of `trade`

**This is a design. None of it is built yet.** Every figure in it is from `6aef3980` or from a prototype on it.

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
| **Three records in one flat row, and side records behind one word** | Chosen |

## The records

One `Rows` table holds open instructions. Each record is a flyweight over its own words of that row, in its own package, and cannot see the others' fields. No class inherits a layout.

| Record | Holds | Knows nothing of |
|---|---|---|
| **Instruction** | Client, reference and stored order; its number; each leg's accounts and units in force; its window; course (wanted, cancelling, finished); phase; **blockers**; **extras**; milestones | Hashes and locks |
| **Agreement** | The counterparty's number; its `Pairing`; the hash and the secrets; the agreed date | Accounts |
| **Attempt** | The state of each leg (open, expecting, locked, booked); cut-offs; tag; decoy; rung; failures | Clients, holds, dates, matching and recovery |

An agreement's hash, secret and date are replaced together, by a guess, an offer, a match or a rebuild. Only its `Pairing` moves by itself:

| `Pairing` | Has a hash to try |
|---|---|
| `BY_TICKET`, `GUESSING`, `PAIRED`, `MATCHED` | Yes. `PAIRED` may still go back to `WAITING`, or on to `UNANSWERED` |
| `WAITING`, `LISTED`, `UNANSWERED` | No. The old hash stays, since an EXPECT may still be out under it |
| `FOUND` | No: it has settled, and only ends |

The **window** is when the side opens and its deadline in force. It is not part of the agreement, because `Days` carries it over under the same hash. Nor are the units in force: a match may set the cash, and a new scale or a split the quantity. A match never changes the stored order.

An instruction has at most one live attempt, which lies in its row. Parts need no more, since a part starts only when every record of the last has ended. They add a side record with the quantity delivered, and derive each part's hash and amounts from the agreement. So an attempt asks for its hash, terms and stake through one interface, which `instruction` implements.

### Blockers

A blocker is one bit, with one owner. Only its owner sets or lifts it. **No attempt starts while a bit is set,** and no blocker ends a lock.

| Blocker | Owner | Set while | Withdraws its EXPECT | Answers a READY or a bid |
|---|---|---|---|---|
| `HOURS` | `calendar` | It is `CHANGING_DAY` | Unless that lapses | No |
| `UNMATCHED` | `matching` | `awaitsMatch` | Yes | No |
| `HOLD`, `APPROVAL`, `REJECTED` | `HoldState` | Its cause says so. `APPROVAL_AND_HOLD` is two bits | Yes | No |
| `DATE` | `calendar` | Its window has not opened | Yes | Yes |
| `INSTRUMENT` | `instrument` | It awaits a new scale | Yes | Yes |

Each gives up its claim on funds, but `INSTRUMENT` only once its EXPECT has ended. A record date will be one more bit.

`HoldState` stays whole, since clients see one revision and one holder for all its causes. A revoked card places an ordinary hold, and raises that revision. A bit of its own would change what clients see, so it comes after step 3.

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

Later, owners push and are not polled. A change of calendar, card, scale or headroom is spread by one paced cursor over the rows. Until the cursor has passed a row, a bit may be missing there. So the ledger has one counter of such changes, and each row the value at which it was last reviewed. If they differ, the row is reviewed before it acts, and a look-up shows what that review would do. The clock also ends pauses, guesses and business days, and timers are paced. So a row is reviewed as well once the earliest of those times has come. These two comparisons replace the questions at the top of `Phases.advance`.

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

## Packages

A package imports only those above it, and calls down through an interface that it owns. `ArchitectureTest` holds this order, and allows no cycle of more than five classes in the new packages. Only `trade` and the root package may import `recovery`.

| Package | Job | From `trade` |
|---|---|---|
| Every package that imports nothing of `trade` today, but `matching` | Among them `relay`, `match`, `pair`, `liquidity`, `oversight`, `rebuild` and `suspense`. They keep their names | |
| `agreement` | The agreement's row, and proofs | `NamedRow`, `Proofs` |
| `attempt` | Rules 4, 8, 9 and 14 to 17 | `Party` down to `backOff`; `Backoff`, `Parents` |
| `instruction` | The row, blockers, phases, timers, the ending | The rest of `Party`; `OrderRow`, `DatedRow`, `PartyRow`, `PartyDetails`, `PartyTable`, `PartyTimers`, `Wakeups`, `Phase`, `Phases`, `Arrivals`, `Departures`, `HoldState`, `EarlierVersions`, `Dues`, `Footprint` |
| `funding` | Who keeps funds | `Readiness`, `PartyClaimants` |
| `admission` | Who starts when, and the 429 | `StartGate`, `Pacer`, `Places`, `Window`, `StartLine`, `Spell`, `Ranks`, `RecentTime`, `Crowd`, `CrowdedOut`, `StrandedParties`, `OldAskers` |
| `calendar`, `instrument` | Dates and fails; scales | `Days`, `HeardDates`; `Rescaling` |
| `matching` | Terms in, an agreement out | `Naming`, `Guesses`, `Revocations` join what is there |
| `listing` | Look-ups and listings | `PartyViews`, `OpenWorkLister`, `LockLister`, `PagePicker`, `Shortlist` |
| `intake` | Who may ask, repeats, vetting, controls | `Reception`, `Dispatch`, `Intake`, `Vetting`, `TicketNames`, `References`, `PastRefusals`, `Amendments`, `Controls`, `AccessChanges` |
| `recovery` | Work from before a loss | `LostWork`, `Claims`, `Traces`, `OldRequest`, `Precautions` |
| `trade` | Wiring, and the order of timers and sections | `Parties`, `PartyCodec`, `PartyLookahead`; the constructor of `Reception` |

## The order of work

One person does steps 1 to 3, while nobody else edits these packages. They change no behaviour and no format, so they need no migration. The outcomes' digest and the running digests of `ApplyCost` must be equal, and so must the simulator's results for 20 seeds and the bytes of a snapshot.

1. Inside `trade`, split the row into the three flyweights, and `Party` into `Attempts` and `Instructions`. `Claimant` becomes a fourth flyweight, over the allocator's words.
2. Replace `Parties` by constructor arguments, and move the classes, from the top of the table down. Each call downward goes through an interface with one implementation, which `Parties` ties once all are made. `instruction` owns one for each package that it calls. `calendar` and `instrument` need one to `matching`, and `intake` one to `recovery`. No move can come before step 1: `PartyRow` and `Party` tie every package to every other, and `packagesHaveNoCycles` would fail.
3. Add the word of blockers. Each bit is written where its fact changes or is tested today, and worked out again at a restore. The others can start after step 2.

Extras, the counter of changes and the one cursor are no part of these steps.

### Traps

- **Order is behaviour.** The running digest folds every message in order. Keep the order of calls in `Phases`, `Party.tell`, `Departures` and `Parties.runTimers`. A loop over a list of owners would change it, and would not inline.
- **Questions have effects.** `imposed` records fails through `Days.review`. `canLock` joins a line, `barrier` and `queue` enqueue, and `isAwaitedBy` writes. Ask each as often as today.
- **`Party.setHold` advances the side, and `PartyRow.setHold` does not.** A new side first moves through the former.
- **There are two orders of causes.** Phases go by lock, change of day, ending, match, hold and date. A client sees a hold before a date, and a date before a missing match.
- **`ASKING` is not `EXPECTING`.** A held or paused side may have an EXPECT out.
- **Funds never withdraw an EXPECT, and neither funds nor a hold ends a guess.** A short side that is asked to lock joins the line in that same call. Each of these hides the split, or guards the pause.
- **A broken match restores the times, but not the cash** (`dropAgreedTerms`). Keep that.
- **Words are shared.** A buyer's tag lies in the secret's first word, and a ticket's heard date in `JOINT_DATE`. Give each its own. All flyweights need one `RowLayout` chain, or their fields overlap.
- **Snapshots store by place:** `Phase`, `Pairing`, a hold's cause, and the five sweeps in the order in which they are made. Keep the sections' tags and order too.
- **`heapBytes` decides `MEMORY_FULL`.** Keep its figures, whatever the new row takes.
- **Slots differ between replicas.** Order nothing by them. Listings and snapshots read frozen rows on other threads, so a flyweight takes its `Rows`, and is never shared.
- **Names are taken.** `Attempt` is in `protocol`, and `Instruction` in `command`. `migration` imports `Parties`, which therefore cannot move to the root package.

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
| `SPLIT`, in such a note | Parts | Only the two parties, but see `SEEK` |
| Cum or ex, and the transaction type, in an offer and in a guess's terms | Matching on them | Only the two parties. A side that states neither keeps today's hash. Guesses that differ in them fall back to notes |
| `SEEK` that returns several legs | Claiming parts | Every hop, before a trade may split |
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

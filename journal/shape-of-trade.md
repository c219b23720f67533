# The shape of `trade`

**This is a design. None of it is built yet.** Every figure in it is from `6aef3980` or from a prototype on it.

## The problem

Institutions do 70% of all applying: 75 of 107 µs a trade at each replica. No part of that is hot. A usual side is a row of about 77 fields in five inherited classes, a record in a `Relay`, a listing, four sweeps' entries and a timer. Each message asks revocations, rescaling, the allocator, the calendar, the guess and the gate whether they have anything to say (`Phases.advance`), and nearly always none has. Each command first polls every timer.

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
| **Instruction** | Client, reference and stored order; its number; accounts and units of each leg; deadline; course (wanted, cancelling, finished); **blockers**; **extras**; milestones | Hashes and locks |
| **Agreement** | The counterparty's number; the hash and the secret; the agreed cash, deadline and date; its source: ticket, guess or notes | Accounts |
| **Attempt** | The state of each leg (open, expecting, locked, booked); cut-offs; tag; seals; rung; failures | Clients, holds, dates, matching and recovery |

An agreement is never edited. A guess that ends is dropped whole, and notes write another. The instructed terms are never overwritten, so nothing has to undo a match.

An instruction has at most one live attempt, which lies in its row. Parts need no more, since a part starts only when every record of the last has ended. They add a side record with the quantity delivered, and derive each part's hash and amounts from the agreement. So an attempt reads its hash and amounts through the agreement, never from the instruction.

### Blockers

A blocker is one bit, with one owner. Only its owner sets or lifts it. **An attempt starts when no bit is set,** and `start` is the only place that asks.

| Blocker | Owner | Replaces |
|---|---|---|
| `HOLD` | `instruction` | `HELD`, `Cause.HOLD` |
| `APPROVAL`, `REJECTED` | `approval` | The other causes in `HoldState` |
| `DATE`, `HOURS` | `calendar` | `SCHEDULED`, `CHANGING_DAY` |
| `UNMATCHED` | `matching` | `UNMATCHED` |
| `COUNTERPARTY` | `matching` | The holds of `Revocations` |
| `INSTRUMENT` | `instrument` | `Rescaling`; later a record date |
| `FUNDS`, `PAUSE` | `funding` | `SHORT`, `PAUSED` |
| `ADMISSION` | `admission` | `STALLED`, `NO_ROOM`, `IN_CROWD`, `IN_LINE` |
| `BACKOFF` | `attempt` | `RESTING` |
| `LOSS` | `recovery` | `PREDATES_LOSS`, `AWAITS_CLAIM` |

All but `FUNDS`, `PAUSE`, `ADMISSION` and `BACKOFF` are **standing** blockers: while one is set, a side withdraws its EXPECT, answers no lock and has no claim on funds. Those four are asked for in that order each time the standing ones are all clear, as `Phases.due` does today. No blocker ends a lock. The cause that a client sees is the first bit that is set, in a fixed order.

Owners push, and are not polled. A change of calendar, card or scale sets bits with one paced cursor over the rows. Until the cursor has passed a row, a bit may be missing there. So the ledger has one counter of such changes, and each row the value at which it was last reviewed. If they differ, the row is reviewed before it acts. That one comparison replaces the questions at the top of `Phases.advance`.

### Extras

One word says which side records a row has: hold, earlier versions, days and fails, a block's allocations, a claim on funds, a place in the queue, a listing, loss, and later parts. Each is a table by slot in its owner's package. A usual side has none, so it ends by testing one word for zero.

- A guess is filed in one flat index by pair and id. It gets a listing only when its guess ends, or its pair is searched.
- A side that is funded, with nobody waiting for that holding, takes no claim. The recent credits that the privacy pause needs are still recorded, and the pause is unchanged.
- Admission counts sides in flight for each route. A side gets a place only if it has to wait.
- An open side needs one timer. It lies in the one agenda, which is polled once an entry. Time does not move inside an entry, so nothing that was due is missed.

### One hop, once

Today a party is a `Holder` under the institution's own `Relay`, so each leg has a second record there. That record is what lets a fund and its parent use one hash, and what decides an internal trade. The prototype sent straight to the link, and skipped it.

The rules of a hop (6, 7, 12 and 16) must not be written twice. So `relay` gets one flat table of legs by hash, which is also the hubs' flat relay, and a leg's row points at its holder's slot. A message then costs one search by hash, and the attempt keeps no second index. If `Race` shows that this misses the gate, move the leg's words into the instruction's row behind the same flyweight, and keep one copy of the code.

## Packages

A package imports only those above it, and calls down through an interface that it owns. `ArchitectureTest` holds this order, forbids any import of `recovery`, and allows no cycle of more than five classes in the new packages.

| Package | Job | From |
|---|---|---|
| `table`, `section`, `context` | Rows, the agenda, one cursor and one budget of work | The same; `Sweep`, `Wakeups`, `PartyTimers` |
| `book`, `link`, `relay`, `venue` | Balances, one hop, the roots' decision | The same; `match` |
| `agreement` | The agreement's row, and proofs | `NamedRow`, `Proofs` |
| `attempt` | Rules 4, 8, 9 and 14 to 17 | The upper half of `Party`; `Backoff` |
| `instruction` | The row, blockers, `start`, controls, the ending | `Phases`, `Arrivals`, `Departures`, `Controls`, `HoldState` |
| `funding` | Who gets funds, and pauses | `liquidity`, `Readiness`, `PartyClaimants` |
| `admission` | Who starts when, and the 429 | `StartGate`, `Pacer`, `Crowd` and their kin |
| `calendar`, `instrument` | Dates and fails; scales | `Days`, `DatedRow`; `Rescaling` |
| `matching`, `pair`, `mail` | Terms in, an agreement out | The same; `Naming`, `Guesses`, `Revocations` |
| `approval` | Four eyes | `oversight` |
| `intake` | Who may ask, repeats, vetting, amendments | `Reception`, `Intake`, `Vetting`, `References`, `PastRefusals`, `Amendments` |
| `listing` | Look-ups and listings | `PartyViews`, the listers, `Dues` |
| `recovery` | Rebuild, suspense and claims | `rebuild`, `suspense`, `LostWork`, `Claims`, `Traces` |

## The order of work

One person does steps 1 to 3, while nobody else edits these packages. They change no behaviour: the meter's digests must be equal, and so must the simulator's results for 20 seeds.

1. Move the classes to their packages. Replace `Parties` by constructor arguments, and by two interfaces that `instruction` owns: what an owner of a blocker is asked, and what an owner of an extra is told.
2. Split the row into the three flyweights, and `Party` into `Attempt` and `Instruction`.
3. Replace `Phase` and `HoldState.cause` by blockers. Books are stored field by field (`PartyCodec`), so only the phase and the cause need a step in `migration`.

Then side by side, each timed alone with `Race`:

| Work | Must show |
|---|---|
| The flat table of legs | Hubs in 0.8 of the time |
| One agenda, one cursor, the counter of changes | No poll for each command |
| Late listings | About a tenth of applying |
| Claims and places only for those that wait; one admission controller | No side record for a usual side |
| Vetting on a command's bytes; one search of the archive | |
| Cheaper notes and timers for trades that never settle | They are 4% of trades, and a fifth of applying |

Together they must bring institutions to 0.7 of today's time, and aim at 0.5.

# Level 3

Everything new between two ledgers goes in one level, 3, which stays open until the release. Levels 1 and 2 are recorded in `replica/src/test/samples/levels`, and never change.

| Carries | For | Asks of a route |
|---|---|---|
| The seal of a root's own transfer, passed down | Rebuilding a root with its child | Nothing |
| A note with many bodies, sealed by a standard cipher | Trades with no common id | Only the two parties, if a parcel keeps its size. Otherwise every hop, in a new type |
| `SPLIT`, in such a note | Parts | Only the two parties |
| Cum or ex, and the transaction type, in an offer and in a guess's terms | Matching on them | Only the two parties. A side that states neither keeps today's hash |
| `SEEK` that returns several legs | Claiming parts | Every hop, before a trade may split |
| `RECORD`, `PROCEEDS`, `RETIRE`, `PRESENT`, and events in `PUBLISHED` | Corporate actions | Every securities ledger, before the first announcement |
| A keeper's feed from a follower | A root that sends its log once | The keeper |

- A plain trade or transfer needs level 1, as now. So a network of 0.5.0 upgrades one operator at a time.
- Frames between one ledger's replicas need no level, since they switch together.
- A feature whose route is too old is refused by name, with nothing locked, or the trade goes on without it. It never waits for an upgrade in silence.
- `Levels.ofNotes` now follows the route. Notes of level 3 must follow what the counterparty has said, since no hop reads one.

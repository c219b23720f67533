# Never judge an old request again

## The problem

After a loss, 0.5.0 had the desks send everything again, and judged each request anew in a [quarantine](quarantine.md). But a first answer depends on funds, accounts, cards, rules, the time and other desks' order, and all of that is lost with it.
"Refused, and then the purchase settles" and "the purchase settles, and then booked" leave the same backup, the same testimony and the same requests. So each fix added one more kind of doubt for the operator to rule on, and the next tester found another.

At `6aef3980` three such bugs were open, with six tests that were expected to fail. A fourth was shown on real processes: a move that had been refused for an unknown account was booked beside its replacement.

## The rule

**A request from before a loss can book only what a neighbour has proved. It never opens, matches, locks or moves anything.**

| Part | What it does | Where |
|---|---|---|
| The epoch | Every write bears one, and any but the books' own gets `books_lost` | `Loss`, `Reception` |
| What was open | Ends as settled if that is proved, and otherwise as `lost` | `LostWork` |
| The claim | Takes an old request's legs out of suspense, or changes nothing | `Claims` |
| The proof | Finds legs by hash, mark or guess, here or at a parent | `Traces`, `OldRequest` |

The rest of `trade` knows two bits of a row, and asks one question before a party ends. A ledger that has lost nothing logs the same bytes as before, and a row has two bits fewer.

`150c8b93` landed it. In the ledger it took out 2,036 lines and added 1,162, of which about 200 convert the books of 0.5.0. [Lost matches](lost-matches.md) went after it.

## The choices

None of these was timed. Each was argued, or settled by a test that is named.

### What names an epoch

| Option | Verdict |
|---|---|
| A counter in the books | It goes back with them. Two restores of one backup would both be epoch 1, and a request from between them would be judged again |
| The log's time | It stands still during a restore, and never goes back. Books whose time is ahead would give the same number twice |
| **That time plus the leader's own clock at the restore** | Chosen. Both were logged already. It repeats only if a clock is set back and meets the same millisecond |

It changes in the command that lets the books serve, and until then every request is withheld. `EpochTest` sends an old one after each step of a restore and of a rebuild.

### Which writes bear it

| Option | Verdict |
|---|---|
| Only a desk's | An operator could keep an old profile. But a revision goes back with the books, so a late copy of `resume` would fit again, and so would a card that had since been revoked |
| Answer a request that the books still know | A second way through the check, for what a claim answers anyway |
| **All, in a wrapper that epoch 0 leaves out** | Chosen. One check covers every kind, and any kind that is added later |

### Whether a claim waits in the books

A ledger that was lost with its parent must ask for legs, and the answer can take as long as an operator does.

| Option | Verdict |
|---|---|
| The claim opens an instruction that can only end | Its desk gets an event. But a refused try and its correction share a reference, as do an amendment and its first version. The one that did not settle would then block the other |
| **The claim leaves nothing but its question, and is sent again** | Chosen. Claims of one reference never conflict |

### Whose a settlement is

The first design ended an open instruction as settled whenever its hash had settled. That is wrong for a taker. Its desk may have cancelled it, and used the ticket or the common id for another account: [the bug](bugs/cancelled-purchase-takes-legs.md) that brought rivals.

| The instruction in the backup | Its end |
|---|---|
| It drew the secret, was matched, or has left its mark in the secret | Settled |
| It had locked for that very attempt. A root takes each cut-off once | Settled |
| It only has the ticket or the guess, or a later version has settled | It waits for a claim, or for the operator to allocate the legs |
| It has a lock, in books that every neighbour has confirmed | That attempt runs to its end |
| None of these, once the parents have answered | Lost |

So a desk claims first what it was told had settled, and then what has no outcome. A cancel cannot end the wait: a desk that cancels all that it sees would be told "cancelled" of a trade that had settled.

### Whether `lost` is final

It is, with one exception. An amendment has another hash, which the backup cannot ask its parents about. If those were lost too, the first version ends as lost, and the amendment's claim then finds the legs. Its outcome replaces the first, with a second event. To refuse it would leave a true settlement in suspense.

A lost reference stays used, so an issuer that instructs anew has a new ticket. Freeing it would keep the ticket, but would give one reference two outcomes as a matter of course.

### Books that 0.5.0 left in a quarantine

Their desks may be halfway through sending everything again. So they open with a new epoch, and all that is open ends by the rule above. In books whose quarantine is over, only what is still in doubt ends. `OldQuarantineTest` opens four that 0.5.0 wrote, one of them halfway through a rebuild.

## What it costs

- A desk instructs anew what it still wants, moves too. So does its counterparty, if they were matched by name.
- A needless `--accept-local-loss` ends that ledger's own open instructions. A recovered cash root always needs the flag, and `LostInstructionsTest` shows that no client's trade ends with it.
- A purchase by name whose seller left out its mark is claimed only once [the operator has allocated it](bugs/unmarked-purchase-is-not-found.md).
- A child that has just accepted a loss goes back behind if its parent then gives up the books that confirmed it. "Just" was the quarantine, and is now an hour, so that clearing alarms changes nothing else. That can [set back a child that lacks nothing](bugs/parent-rebuild-sets-child-back.md).
- A rebuild still marks what was open in [one entry](bugs/one-entry-walks-a-table.md). After a restore the outcomes follow at the pace of retries.

## What a desk met

A tester ran 336 instructions of 14 kinds across losses of up to five ledgers, each on accounts of its own. Every claim took its own legs. The faults were around the rule, and `LostDeskTest` has them:

| Fault | Cause, and the mend |
|---|---|
| A fresh statement lacked a free delivery that was in suspense | To save summing, it asked only about cash. It now asks about the assets that it reads, and sums nothing more |
| `lost` failed while any cash was in suspense | The same question ignored `as_it_stands` |
| The file of lost work instructed, unheld, a sale that the backup had on hold | An outcome kept no hold. A `lost` one now does, and its last priority too |
| The file had, under its old terms, an instruction whose amendment had settled. The operator had allocated the legs | A look-up of a lost instruction now asks whether its reference has left a mark, and the row is held. That is asked at the read, since legs can arrive after the outcome |
| A reference such as `=1` came back with its guard | The reader takes guards off only in files that were written here, and knew those by `amendment`. The file now has a 0 there. To take them off every file would book a user's `'=1` twice across an upgrade |
| After a second loss, the file repeated the first one's rows | Those that were sent anew are left out, and the others are held. To leave all out would empty the file when one loss follows another before the desks have acted |

## Wrong guesses

- The first tests of a ledger that is lost with its parents passed with no search at all. A root's posting names the child, so the legs came down by themselves. The tests now strip that name.
- The test of one entry's work passed by surprise. The work had only moved to the next entry, so the test now measures that too, and is still expected to fail.

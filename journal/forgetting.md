# Forgetting

## The problem

A reference is carried out once only for as long as its outcome is kept. Three bugs made a ledger forget early, and so pay twice:
[a jump of the clocks](bugs/clock-jump-books-twice.md), [a second restore](bugs/second-restore-books-twice.md) and
[an overflow](bugs/keep-for-ever-books-twice.md). All three came from forgetting by the log's time, which says when an entry was made and not how long clients have had to send again.

## Options

| Option | Verdict |
|---|---|
| Mend each sum where it stood | Leaves the jump. A majority's clocks that are wrong at a start look like an honest outage, so the log must take some jumps |
| Forget by count alone | Breaks the promise of 24 hours on a busy ledger |
| Count elapsed time at each replica | Replicas would forget at different entries, and diverge |
| A second clock in the books, which follows the log's by short steps | Chosen. It is deterministic, and one rule covers jumps, outages and restores |

The longest step is a twenty-fourth of the keeping time. Everything is kept one step longer, so that one false step forgets nothing early.

## What we got wrong

- With short steps, idle time does not count unless it has entries. A ledger that works one hour a day would keep outcomes for twelve days, and fill. So a ledger that holds
  outcomes asks for a tick every half step.
- Those ticks at first sent a PING to the parents. That moved the links of a drained ledger, and so outdated its backup. A tick that only marks time now sends nothing.

# A leg to come

Each leg comes down its own tree, so a party that is cut off from one parent can have booked one leg while the other party has been told `settled`.

## The problem

0.2.0 failed a fresh look-up of such a trade until its rung had passed, [though the ledger knew the outcome](bugs/decided-lookup-fails.md). 0.3.0 answered after a second, with the status `locked`.
That status means "may still fail" to every program that reads only the status, and to three of our own readers: the [confirmation](bugs/confirmation-denies-settled-trade.md) was a 404 for good,
and the advice was neither matched nor settled. Three checks accepted it. A checker that was written from the promises alone did not.

## Options

| Option | Verdict |
|---|---|
| Fail with `not_fresh` until the rung | True, but it brings back the bug of 0.2.0: four seconds' wait, and an error where the answer is known |
| Tell the outcome `settled` with the first leg | The event would come before the shares can be used. And if a parent breaks the protocol, an outcome that never changes would have to become `irregular` |
| A new status | The legs arrive milliseconds apart in every trade, so old programs would meet it on a healthy network |
| Let the look-up call it `overdue` once it has itself waited a second | It stores nothing, but a listing a moment later would say `locked` again |
| The second leg is due a second after the first | Chosen |

The rung allows for the whole descent, from the cut-off. Once one leg has arrived, the other has left the cash root too, and the rung says nothing of when it should come. So `due_at` is now the earlier of
the rung and a second after the first leg, in every view. A fresh look-up waits for the leg or for that moment, and reads the books again. `overdue` with `leg_to_come` has meant "settled, and one leg is late" since 0.2.0.

It costs a word in each party's row. A failover of over a second on one tree shows its trades among the exceptions for the rest of that failover. The count of overdue *locks*, and its alarm, still go by the rung.

## The checks

The wait was in the server, where the simulator could not see it, and that is how its oracle came to pass. It is now in `LookUp`, which both use.
The simulator's oracle, the harness and the outside check all demand `settled`, or `overdue` with a leg to come, once the other party has been told. `look-up-says-locked` is planted.

The outside check's sample has its eleven refused look-ups again. They are the bug of 0.2.0, so its test demands that exactly those eleven are found.

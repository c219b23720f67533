# Business days, fails and instruments

**Decision: the depository sends bulletins down the links. A fail keeps its hash, and each side works out the next deadline alone. An ISIN's decimals are part of its packed number.** The options were argued, and not measured.

## The problem

Tried as a custodian would use it, 0.3.0 settled on Saturdays, refused yesterday's date, ended a failed trade for good at midnight UTC, took any ISIN with a right check digit, and had no face amounts or fractions. The tolerance was a constant, because nothing could make 667 ledgers agree on a setting.

## Publishing

| Option | Verdict |
|---|---|
| Each operator logs the same file | One that is late or wrong gets other deadlines, and its trades never settle |
| One message for each fact | A ledger would for a moment follow half a calendar |
| **Whole bulletins, in pieces of one size** | Chosen. An edition is a time, so a rebuilt depository still gives a later one, and a rebuilt ledger is [sent all again](bugs/rules-change-under-work.md) |

A calendar has its zone's offsets spelled out. Replicas whose JDKs had different tables would otherwise diverge.

Nothing is closed or refused until something is published. Programs for 0.3.0 trade on Saturdays, and instruct a receipt in an ISIN milliseconds after issuing it.

## Carrying a fail over

| Option | Verdict |
|---|---|
| One deadline, 60 days away | Its EXPECT would outlive the links' horizon, and nothing would stop it at a cut-off |
| The seller reissues under a new hash, by a note | This was the plan, and is in the model. It needs a logged key, a note for every fail just after the cut-off, and a way for a rebuilt ledger to find the hash that settled |
| **The same hash, with the next cut-off as its deadline** | Chosen. No message at all |

We had assumed that a new hash was needed because a late CLAIM shows the secret. But attempts within one deadline already share a hash, and the model holds with the secret public. `DAYS=1` adds roots that end every EXPECT at a cut-off, and holds too.
The cost is that a custodian can link one trade's days by its hash, as it nearly could by its ISIN and quantity.

The due day is a function of the date, the calendar and the clock, and not of the days already missed. Otherwise a cut-off that is put off after one side has passed it would leave the two on different days.

A ticket is not carried over, and is not taken late. Its deadline is what stops a payer from paying again under a secret that has been shown.
By name, a late date has the same danger: a file that is sent again after its instructions are forgotten would trade twice. So each reference is kept for good with its date, as refusals are.

"No deadline" is spelled 23:59:59 UTC, as every file reader and ticket already spelled it. A flag would have changed the order, the ticket, the offer and `instruct --check`, and to store the real cut-off would make a repeat conflict after a change of calendar.

## Decimals

| Option | Verdict |
|---|---|
| Look them up wherever a quantity is read or shown | An instruction for 100 that was taken before the listing would become one for 0.100. Tickets and audit exports could not be read without the list |
| **Put them in the packed ISIN, in place of its check digit** | Chosen. Only a request's text needs the list. The early instruction is in another asset, which nobody holds, until it is [rescaled](bugs/instructed-before-listing.md) |

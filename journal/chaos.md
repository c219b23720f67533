# Judging real processes from outside

*Figures were recorded at `b5173b7`.*

## The problem

The simulator runs the real ledger and replica, but not the sockets, TLS, HTTP, files or client, and it looks inside.
We wanted a second opinion that knows only what a client can know.

## Bounds, not a search for a linearisation

A balance is a sum of settlements, and a history says for each when it became possible (both parties had instructed) and when it
became certain (either was told). So each figure of each read has a least and a greatest value, found from running sums. We did not
build a general linearisability search. Under load the bounds are loose, so a few witnesses trade one deal at a time in assets
of their own, where the two bounds meet. A two-minute run makes about a million checks.

## What failed

A checker that has only ever passed says little, so we ran it on builds with a bug put in, on the six-ledger network.

| Bug | Run | Result |
|---|---|---|
| A look-up logs its reference | 20 s | Caught by `markers_stay_home` |
| A restarted replica votes at once | 60 s | Caught by `recovers`, `both_or_neither`, `acknowledged_survives` and others |
| Reads never send SYNC | 20 s | **Missed** |
| The same, with two links 40 to 80 ms slow | 20 s | Caught: 60 of 888 `fresh_just_after` checks |

We had guessed that partitions would expose a missing SYNC. They seldom fall between one party's booking and the other's, and on
loopback that gap is shorter than a client's round trip. Every run now has the slow links.

Every knock and search also has a case that must succeed. That paid off when the peers' greeting gained a field: the probe's own
greeting was then refused by everybody, which would otherwise have passed as perfect privacy.

## What it showed

No run broke a promise. One fault pointed to a bug: a leader that lost its neighbours but not its followers kept the lead, and
only leaders spoke on links. We saw it keep the lead through cuts of up to 2.4 s. [Lost uplinks](lost-uplinks.md) has the fix.

## Long runs of 0.1.0

Seeds 991100 to 991119, two minutes each on its own 8-core virtual machine, all passed at commit `46b6fce`. Each made 0.7 to 1.0 million checks.

Lost unsynced writes on real disks were tried in one separate run, at commit `7e4d5c6`. The full network ran on 27 machines at 5,000 trades a second for a minute
under `bench --running`. Four machines lost power in turn, two of them holding the roots, and a fifth was cut off for six seconds. Every check
passed, with 100% of the ideal count and a worst wait of 1.7 s.

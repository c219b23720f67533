# Changing the rules

## The problem

A start replayed the log under whatever code was running, and the runbook said to upgrade by restarting in turn. With one pacing constant changed, the same log gave 16 of 30
acknowledged sales, and no alarm. The test of stored books made the same mistake: it replayed 0.1.0's logs under today's code.

## Naming the rules

| Option | Why not |
|---|---|
| A number that a developer raises | The fault is that somebody forgets |
| The number, and a golden digest of a fixed day | It misses every constant that the day does not reach, and all who change the ledger at once collide on one value |
| A digest of the sources, made by the build | It could ignore comments and the compiler, but needs a build step, and code that is built another way has none |
| **A digest of the compiled classes** | Chosen. A jar's directory has their checksums already |

Its cost is false alarms: a moved line or another compiler asks for an upgrade that changes nothing. That errs on the safe side. We tried it with one constant changed from 2,000 to 2,001:
the old folder was refused, and after `upgrade` all 6,521 acknowledged sales settled.

Limits were already fixed by `HOST.json` and the greeting. They stay as the founding values, and a logged command raises them. It cannot lower one, so it needs no revision and no table is ever over its limit.

## Getting to a new release

Keeping the old ledger in the new jar would double the ledger at every release. So the old jar replays its own logs, and hands over a backup, which every later release must read anyway.
0.1.0 has no command for that, so a source file is run on its jar. Later releases carry the same thing as a class.

Our first thought was to convert each replica on its own machine. That fails: a log does not say whether its last entries are committed. Dropping them can lose an acknowledged write, and applying them can
give two replicas rival snapshots, which Raft never undoes. With every log in one place the most up-to-date one can be taken whole, as an election might have. So operators gather their folders.

## Comparing replicas

The simplest design has the leader put its digest in each entry. But then a leader with bad memory stops every sound follower. So replicas report to each other and a majority decides, and two that disagree both wait for the third.
The price is that the check comes up to a second late.

A step is one multiplication. In a loop on one core it took 9 ns for a message of a random kind and 3 ns for a posting; we did not measure it inside a burst.
The digest is in the snapshot's header, because even a refusal moves it, and a test rightly demands that a refusal leaves the books' bytes alone.

## The sample

A real kill catches whichever steps it happens to. So `busy/` was written on 0.1.0's jar with messages moving one hop a round, and has a trade at every step. Its test also demands that a short stop costs no retry,
since a retry would hide a lost message. Losing every stored READY, CLAIM or SETTLED each made it fail, and the first only by that demand.

With real processes, 0.1.0 was killed in a burst and upgraded, and all 5,381 acknowledged sales settled, 321 of them afterwards.

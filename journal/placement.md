# Placing for a lost site

**Decision: `provision` evens out the work that each machine would have if every replica on it led, keepers included, and keeps the busiest leaves' keepers in the distant site.**

## The problem

When north was [cut off](three-sites.md), south's machines were about 80% busy, and some were full. The plan that put processes there had three faults.

- **Its estimate was far too steep.** It gave a quiet leaf 0.05 cores and a middling custodian 0.55. Their loops took 0.07 and 0.12, since a process pays for its beats and hardly for what is in them. So a machine with one custodian was half idle, and one with only leaves was overfull.
- **Keepers were placed afterwards, by counting processes.** The cash root's takes hundreds of Mbit/s, and counted as much as a fund's.
- **Every keeper was in a near site.** Losing one uncovered about half of the network. An uncovered ledger takes a tag on every bookmark's beat, and sends all its history again when its keeper is back.

## The estimate

A leader takes 0.07 cores for its beats, or 0.11 if it has children, and 0.002 more for each child's bookmarks. To that come 40 µs for each side of its own and 3 µs for each that passes, at 2.5 times the sample's rate.
A keeper takes three tenths of the beats, and a like part of the rest. The first two figures and the costs of a side were measured. The others are guesses.

On 246 machines at 100,000 trades a second, the fullest machine of a site is planned at 1.04 to 1.12 times the site's mean. Both roots, two banks, a custodian and three institutions get machines of their own.

## Where keepers go

| Option | Verdict |
|---|---|
| All in the near site that does not lead | The quickest when calm. Losing a near site uncovers half of all ledgers |
| All in the distant site | Nothing is uncovered by a near loss. But every commit then crosses to it, 14 times in a usual trade, and its loss uncovers everything |
| The quietest leaves' in the distant site | It uncovers as few ledgers as the next row, and fewer trades pay. But those that it uncovers have half of the sides, and the most history to send again |
| **The busiest leaves', up to half of all** | Chosen. A trade passes a leaf three times, so it pays 60 ms when calm, and nothing more after a loss. The wait after a loss is the one that misses its limit |

Ledgers with children keep theirs in the near site that does not lead them. If that site is lost they are all uncovered, which costs them entries but keeps no trade waiting, since only clients wait for a tag.

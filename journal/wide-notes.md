# Several bodies in a note, under a standard cipher

**Decision: a busy trunk gathers its bodies into notes of 512 bytes, boxes ride with bodies, and both seals are the JDK's AES-GCM.** A flood between two desks settles up to three times as fast. But a trade with no id is hardly cheaper to apply, and the aim of two thirds of the rate with ids is missed: it is still about 0.54.

## The problem

A trade with no common id sends four bodies. Each was a note that crossed four links, and used a box that had crossed two. On `eighth` at 8,000 a second, `race` gave 207 µs a trade against 112 with ids, in separate runs.
Of the 207, `pair` took 18%, `matching` 15% and `mail` 9%. The cipher was made by hand from SHA-256. And a channel carried 255 bodies in a round trip.

## What each change gained

These are exact counts for one trade, over the first 14 s of that workload. Each row adds to the one before.

| Change | Inputs | Bytes logged | Notes |
|---|---|---|---|
| Before, at `f3519004` | 73.3 | 6,682 | Not counted |
| Wide notes, gathered for 50 ms | 64.6 | 6,474 | 3.98, of which 1.07 only gave boxes |
| Boxes wait for a body to go with, and a busy side has more | 58.8 | 5,545 | 3.13 |
| Gathered for 100 ms, with the boxes of a round trip | 54.7 | 5,408 | Not counted |
| Not taken: 200 ms always | 51.7 | 5,236 | 2.26 |

With ids a trade takes 33 inputs. We had not guessed the second saving: a ledger granted boxes as soon as two were used, just ahead of the reply that would have carried them.

| `race --pairing no-id`, one run on a busy machine | Old `pair` and `mail` | New |
|---|---|---|
| Institutions, µs a trade | 164.5 | 165.9 |
| Hubs | 30.1 | 26.4 |
| The depository | 14.1 | 11.6 |
| All | 215.6 | 210.5 |

The institutions gained nothing. Their ciphers rose from 7% of all applying to 10%, and what is left there is paid for each body, not for each note. No run on real processes was finished.

| Two desks offered 3,300 a second, in `LoadModel` | Before | After |
|---|---|---|
| Settled a second, with commits of 15 ms | 962 | 3,017 |
| With commits of 30 ms | 478 | 645 |

The last column also has the new rule for a 429. With the old rule and fewer boxes, the first row was 1,830. Three tests of overload that were expected to fail now pass.

## The cipher

| Nanoseconds to seal, with a new key each time | 74 bytes | 136 | 600 |
|---|---|---|---|
| Keyed SHA-256, as before | 560 | 830 | 3,010 |
| **The JDK's AES-128-GCM** | 940 | 1,170 | 1,250 |
| The JDK's ChaCha20-Poly1305 | 1,530 | 1,530 | 1,690 |
| Bouncy Castle's AES-GCM-SIV | 5,560 | 7,490 | 17,290 |

GCM-SIV forgives a repeated nonce, but would have added about 90 µs to a trade. So nonces must not repeat. A note's is its box, which takes one note, and a salt from the draws and the time.
A parcel has no room for a salt. Its key follows from both halves of its session, of which this ledger drew one, and its nonce is its number. A rebuilt ledger begins a new session.

Tags have 96 bits, so that a narrow note and a parcel keep their sizes, and an institution on 0.5.0 still carries its funds' parcels. TAKE was shortened by six bytes, or one with a date would have needed two parcels.
A body may have 186 bytes in two parcels, and a reader ignores what follows the fields that it knows. That leaves room for `SPLIT`, and for cum or ex in an offer.

The old cipher is still used between two new ledgers for calls, and for a session's bodies until one has come back. A greeting of its own would have shown outside when a pair first spoke, so the level rides in four bytes after a body.

## What failed, or was not tried

| Idea | Result |
|---|---|
| Send an entry's bodies together | Not built. The notes would show whether they came from one ledger or from several funds. Turns go by the clock |
| Wait longer | On paper, 400 ms leaves 2.9 notes a trade in `full` at 30,000 a second, for 3.5. Most pairs there have one body at a time |
| More sizes of note | On paper a tenth fewer bytes at most, and they would show more of the count |
| Acknowledge only by the timer | 12,000 withdrawals took over 12 s. Now 64 bodies are acknowledged at once |
| Give boxes only for the stated backlog | Each burst waited a round trip for boxes, and two desks fell to 278 a second |
| Let `NoteRates` count 1,020 bodies a round trip | Behind a slow bank, up to 92 trades expired. The channel's wait was the only brake on a burst of retries, so it still counts 255. That is what holds two desks at 645 |
| No inner seal between two top ledgers | Not built. It would save about 5%, but a card does not say that its ledger is the top |

Gathering also uncovered [an older bug](bugs/body-overtakes-its-answer.md).

## What would reach the aim

A trade with no id could guess its hash from its exact terms, as one with an id does. `experiments/guess-without-id` is that one line. In the same race it took 135.9 µs for 210.5, with the same outcomes and balances.
It is not shipped. Two equal trades would have one hash, and claims after a loss have not been shown to tell them apart. And every allegement and near match with no id would wait five seconds for the guess to end.

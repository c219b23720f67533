# Checks that were changed for 0.7.0

Each change to an older test or checker, and each new message, stored field and constant, is read by a model that did not write it. This page has what those readings found wanting, and what has had none. The rest was judged sound, or as strict as before.

## Weaker, and still so

| Check | What it lets through |
|---|---|
| `RestoredTogetherTest`, one test of a root's seal | It allocates the root's own leg before its last read, because that read was refused for a reason that nobody has traced |
| `LostBooks` | It is stricter for roots. But it now excuses institutions, custodians and banks that served from old disks, told nobody anything and lost no settlement |
| `NightShift.hasLongKeptSilent` | It never checks for a restart, so it can hide other deadlocks. It rebuilds where the runbook now vouches first |
| The simulator's claims | They never end a conflict by an allocation |
| `RebuildSearchesTest.norIsOneThatTheBackupHasOpenLostWhileItIsSought` | It now claims, and is slightly weaker |
| `LookUpTest.itsConfirmationIsNotDenied` | It expects the look-up's text, and is slightly looser |
| `MarketClaimJudge`, which is new | It excuses any claim in doubt at a ledger that has had a loss |

## With no second reading

- The last fixes: `Notices.takeAnotherTime`, the key of market claims (`Subject.issueOf`), `Premises.withGrounds`, the going without a witness beside 0.4.0, the vouch for testimony, and the test of allocated legs in `Traces`.
- `finds/dividends3/lost-extension-is-silently-undone.py` gained a `confirm`.
- `.ci/check-switch` claims a sale as certain if the books of 0.5.0 cannot say whose it was.
- One link position in the sample of 0.6.0 was changed from 48 to 49. The answer and the backup had been taken one message apart, and 0.6.0 itself restores that backup to 49.

## Changed in the protocol, and in no model

- A `SYNC` that climbs to the depository.
- The announcement of an action again when its cut-off moves, and its return from the children at a rebuild.
- A custodian's credit to an absent child on `confirm`.
- The two rules for a halted group, and the case that `StartRule.mayPactBeOverruled` leaves to the referee.

## Leads

- Unproved books may settle what the lost ones had refunded. A hub that has loaded a snapshot may hold back its parent's settlements while that parent is down.
- `Traces.isRecent` forgets an allocated leg after a day, not seven, so a late `lost` may omit that an amendment has settled.
- A closed child that was resumed in the lost span may stay suspended, with no word from `next-step`.
- `waiting.cause` was once `rebuild` at a fund that was never rebuilt.
- A sese.030 with a `CreDt` far ahead bars later holds. Stopping changes that are off bars no late start.
- An older correction of one account may overwrite a newer one, if both wait for approval.
- A `GONE` that was not asked for may excuse an absent counterparty. Announcing a corrected rate after the ex-date loses the claims by that date.
- `counterparty revoke` fails against a ledger on 0.5.0. The audit of a replica that switches late has never run with a real one.
- A pooled file that settled under 0.5.0 is claimed as `not_found`. A full ledger may not be able to collect its dividend.

## Seeds

Seeds 9100000 to 9100399 passed at `cc6ac3b1e`.

## Scripts

At `4b6a5d095`, the testers' 66 scripts on runbooks, payouts, a mixed load, messages, privacy, parts and late announcements ran once each, without their controls. 62 gave the right result.

| Script | Why not |
|---|---|
| `secrets/parts-show-blocks`, `secrets/parts-offer-shows-balance` | Both are open |
| `mixed/old-institution-says-expired` | It needs a fund to be told while the parents are cut off, which no longer happens. Its replacement in `finds/` passes |
| `runbooks/closed-child-stops-others-dividends` | It expects a payout with no `confirm` just after a rebuild. Its replacement in `finds/` passes |

Nine scripts that testers wrote since also pass there, among them those for `old-root-holds-payments`, `rebuild-waits-unvouchable` and `allocation-settles-cancelled-purchase`. The full `.ci/run` passed its 47 parts at that commit.

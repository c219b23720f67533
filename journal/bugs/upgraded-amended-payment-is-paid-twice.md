# A payment that was amended around the upgrade could be paid twice

## Found by

A tester of the fixes to days and amendments, before any release had them.

## How it showed

A copy of the first version was taken as new, once the outcome was forgotten.

## Cause

A version was known by its deadline, and a settlement time's default deadline now follows the calendar's zone. And 0.4.0 had recorded no versions at all.

## Fix

A version is known by its times in UTC.

0.5.0 also kept for 32 days the outcome of each instruction that 0.4.0 had amended. That missed those which 0.4.0 had already forgotten. The record of actions still shows that their references were amended, though not the terms.
So after an upgrade of books that 0.4.0 once kept, the leader reads the last 32 days of actions off its loop, and logs each amended reference. That uses it up for good, as a cancel does. The scan of outcomes is deleted.

| Option | Verdict |
|---|---|
| The ledger reads the actions itself | They lie among the postings, whose old pages may be only in an object store. An entry cannot wait for that |
| `upgrade` lists the references, and an operator uses each up | A step that can be forgotten, and that a restored backup would need too |
| **The leader reads them** | Chosen. A new leader begins again, since logging a reference twice is harmless |
| New instructions by name wait until it is through | We first thought this necessary. But 0.4.0 takes such a copy right up to the switch, so the reading only ends that a little later. Waiting would let an absent object store stop trading |

The cost: a rightful new use of such a reference is refused. Books of 0.5.0 do not say when they came from 0.4.0, so there the amendments of 0.5.0's last 32 days count too.

## What no release can find

If postings are kept for less than 32 days, an older amendment is not found. Take two histories of 0.4.0. In one, a payment was instructed, amended and settled, and both its outcome and its postings have since been dropped. In the other, its last version was sent as it stood under another reference, and was dropped too.
The balances are equal, and neither ledger's books name the first reference. A request with that reference and the first terms is a copy in one history and a new payment in the other, so any rule answers one of them wrongly.
Refusing both means refusing every instruction by name whose deadline 0.4.0 could have accepted, which is nearly all trading for a month after the upgrade. Refusing the upgrade gains nothing, since 0.4.0 takes the same copy. The default keeps postings for far longer.

## Test

`DatesInZonesTest.aVersionIsKnownByTimesThatNoCalendarChanges`, `AmendmentsTest.noVersionActsOnceALeaderHasFoundItsAmendmentAmongTheActions`, `AmendmentSearchTest`, and `StoredBooksTest.onlyBooksThatTheFourthReleaseKeptAreSearchedForAmendments`.
On real processes of 0.4.0 with a keeping time of 3 s, a forgotten first version was taken again before the upgrade. Its twin was refused just after it.

# Fixes that were taken out again

Three checks that had passed on `88e04689` failed on `27cb8b4b`:

| Check | What it saw |
|---|---|
| `.ci/check-switch` | Just after the seller's upgrade, a trade with a common id did not settle with a buyer on 0.4.0 within five minutes |
| `RunbooksTest.anOldBackupStaysFrozenUntilTheLaterDisksAreBack` | Six trades did not settle |
| `MembershipTest`, as an institution joins | The depository did not answer for 10 s |

The causes are not known, and may be older than those commits. Seven commits between the two were undone together: `f889877e`, `5521cc5c`, `0f25257e`, `9b055d02`, `9f3eb81b`, `a4d0496f` and `27cb8b4b`. Trace the failures, and then put them back.
They split `Reception`, judged reads after a simulated rebuild, took the payment out of `NightShift.fundWhatWaits`, and fixed or narrowed these bugs:

- [A payment that was amended around the upgrade could be paid twice](upgraded-amended-payment-is-paid-twice.md)
- [A trade with a time settled on a day that had been closed](timed-trade-settles-on-closed-day.md)
- [A trade that 0.4.0 had matched settled after the cut-off](old-match-settles-after-cut-off.md)
- [A second `replace --keeper` forgot the keeper that had the books](second-replace-forgets-covering-keeper.md)
- [A sale that was sent again across an upgrade got another ticket](resent-sale-gets-another-ticket.md)
- [A copy conflicted after the upgrade](copy-conflicts-after-upgrade.md)
- [A later cut-off matched nothing](later-cut-off-matches-nothing.md)
- [A pause outlasted the cut-off](pause-outlasts-own-cut-off.md)
- [A settled payment was listed as a fail](settled-payment-is-listed-as-fail.md)
- [A revocation by BIC refused its own copy](revoke-by-bic-is-refused-again.md)
- [Right disks halted for good once they had met a halted one](right-disks-return-to-halt.md)
- [Amending the date dropped a deadline of 23:59:59 UTC](amend-date-drops-end-of-day-deadline.md)

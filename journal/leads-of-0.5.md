# Leads that nobody has followed

Testers of `f7c1955e` and `b854aa46` left these. They come from reading the code, unless they say "seen".

| Part | Lead |
|---|---|
| Days | A cut-off that is moved into the past leaves a crowd's EXPECTs open until the old one |
| Days | A payer whose date is only in its ticket locks its funds every 4 s until that date |
| Days | An overload can refuse a dated trade whose day has not opened |
| Days | An unmatched instruction whose day is closed later can be neither amended nor accepted with that date |
| Clocks | A payer whose clocks are over 4 s ahead has its locks refused |
| Matching | `hasNamesake` ignores the side and the ISIN, so it may block a stranger's match for good |
| Matching | Seen once: an expired trade was `matched` only at the buyer |
| Files | Seen once: after a failover, a first upload calls its own rows `sent_before` |
| Files | A sese.023 can pass with another firm's BIC beside a name |
| Four eyes | A cancel of a nearly matched trade that awaits approval places no hold |
| Four eyes | A card that is asked for again keeps its approval's id, so an old `approve` would approve it |
| Privacy | A custodian's rebuild makes each fund reopen its doors in a run of its own, which would count the funds |
| Rebuilds | Books that ran on after a rollback may name too short a lost span |
| Rebuilds | Seen: a rebuilt fund with a debit in suspense shows a new purchase as waiting for the other side |
| Recovery | `recover` from a folder that missed a `replace` may not shut that successor out |
| Commands | `certificate revoke --superseded` and `upgrade --cancel` overlook a silent replica |
| Upgrades | Seen once: `upgrade` hung for over 200 s at a ledger with a keeper's folder and no `kept-by.json` |
| Reads | Seen on a busy machine: twelve requests failed after 5.5 to 6 s, where 4 s is promised |
| Simulator | Seen between those commits: one seed in 500 failed with an `OVERLOADED` refusal |

Nobody has tried slow disks, partitions during a rebuild, a full data disk, or groups of five on the new code.

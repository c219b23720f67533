# Leads that nobody has followed

Testers of `f7c1955e`, `b854aa46`, `0593de84` and `ee9e0417` left these. They come from reading the code, unless they say "seen".

| Part | Lead |
|---|---|
| Clocks | A payer whose clocks are over 4 s ahead has its locks refused |
| Rebuilds | A move that was refused as `unknown_account` is booked, if the lost accounts are opened before it is sent again |
| Cards | If a copy of a new card loses its `institution:` alias, the pair stays `calling`, and nothing says why |
| Cards | A pair whose old card is retired too early waits up to 20 s after the new one is added |
| Rebuilds | Seen: a rebuilt fund with a debit in suspense shows a new purchase as waiting for the other side |
| Upgrades | Seen once: `upgrade` hung for over 200 s at a ledger with a keeper's folder and no `kept-by.json` |
| Matching | Seen: a near miss can read "deadline is not given here and not given there" |
| Tests | Seen once each at three times the machine's load: `admit` got no answer in 10 s in `MembershipTest`, and `ConsoleControlsTest` saw no notice after a hold. There the attempt may have lapsed while its seller was paused |
| Simulator | Seed 236 failed once at `ab23c5a4` with no bug planted, at three times the machine's load, and its reason was not kept. It passed twice afterwards, in 15 and 27 s. It may have met the limit of 120 s |
| Rebuilds | A file that is sent again after a loss, with an `after_refusal` from the lost span, may stay refused |
| Cards | Revoking one ledger may block a cousin with the same ledger name. A mistyped generation in a revocation cannot be undone. `exchange` after a rotation was seen to drop aliases |
| Tests | `planted/check` counts a seed that only meets the limit of 120 s as having caught its bug |
| Simulator | Seen in seed 7000712 at `9287920c`: leaders fail in turn all along the route, a buyer's guess is withdrawn at 9.5 s, and no match by notes follows. Both sides expire at 20.8 s, in time. The cause is unknown |
| Simulator | Seen in seed 7000916 at `9287920c`: a funded trade gets `overloaded` 1.3 s after its custodian, which had been out for seconds, has a leader again. The cause is unknown |
| Reads | Seen on a busy machine: twelve requests failed after 5.5 to 6 s, where 4 s is promised. By the code, a read that is proved fresh at the last moment may then wait 1 s for its turn and 250 ms to be confirmed. That does not explain all of it |

No tester has tried partitions during a rebuild, or a full data disk, on the new code.

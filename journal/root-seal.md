# Passing a root's seal down, and up again

## The problem

[A root on old disks can lack a transfer](bugs/old-root-and-lost-child.md) that only an institution still knows of, if the custodian between them is lost too.
The custodian cannot take that institution's word to the root, or any institution could stop a root.

The first idea was to show the root its own seal. But a seal goes one hop, so the institution has none of the root's. It names a link position too, which old disks use again, so the root would have to search its journal.

## The model

`experiments/root-seal/run` searches a small model of one such transfer, under six designs.

| Design | Found out once the custodian has heard the institution | Old books never serve | No child can stop a sound root | One neighbour's outage stops nothing |
|---|---|---|---|---|
| As it is | no | no | yes | yes |
| Stop on the institution's word | yes | no | no | yes |
| Stop on any true seal | yes | no | no | yes |
| **Stop on a seal that the books lack** | yes | **no** | yes | yes |
| That, and a restarted root waits for every custodian | yes | yes | yes | no |
| No outcome leaves before the other root has its bookmark | yes | yes | yes | no |

No design has all four. From the root's restart until the custodian is rebuilt, it hears exactly what it would if it had lost nothing and that custodian were only down. So it must either serve in both cases or wait in both.

## The attempt

`experiments/root-seal/root-seal.patch` builds the fourth design. The root counts its own transfers in each history, and sends a keyed hash of that count down ahead of SETTLED. Each ledger keeps only the last, and sends it up when its parent has been rebuilt. The root stops if a true count is above its own, so it needs no search.

With it, the expected failure passes. In that one simulated run:

| Moment | The root | The custodian |
|---|---|---|
| Before the custodian's rebuild | Serves its old books | Behind |
| After it | Behind, and serves nothing | `rebuilt`, `child_differs`, `neighbour_misbehaved` |
| After the root is told to rebuild | Still rebuilding | Behind again |

We went no further. A second rebuild of the custodian, beside the root's, may bring the transfer back. That was not tried, and nor was the cause of `neighbour_misbehaved` traced.

## Why it is not shipped

- It shortens the wrong answer, and does not end it. The root serves old books until the custodian is rebuilt, and at that moment the custodian already raises `child_differs` and suspends the institution.
- It stops the root, and so every trade in the network, and we have not shown that the transfer then comes back.
- It covers only what the root itself pays. A transfer between two institutions under two lost custodians has the same hole, and sealing those would add a message to every transfer.
- It needs a new level of the links, which the patch does not open. Any level above 2 now makes tickets bear their route's level, and every link announce itself. It would also tell each custodian which transfers are the root's own.

The fault stays listed. It is the second case of [what no rule can notice](bookmarks.md#what-no-rule-can-notice), with a witness that cannot be heard in time.
A root that starts from disks of such an outage, with its keeper's run cut, now raises `unproved_start`.

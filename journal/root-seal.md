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

## The first attempt

`experiments/root-seal/root-seal.patch` builds the fourth design. The root counts its own transfers in each history, and sends a keyed hash of that count down ahead of SETTLED. Each ledger keeps only the last, and sends it up when its parent has been rebuilt. The root stops if a true count is above its own, so it needs no search.

With it, the expected failure passes. In that one simulated run:

| Moment | The root | The custodian |
|---|---|---|
| Before the custodian's rebuild | Serves its old books | Behind |
| After it | Behind, and serves nothing | `rebuilt`, `child_differs`, `neighbour_misbehaved` |
| After the root is told to rebuild | Still rebuilding | Behind again |

We went no further. A second rebuild of the custodian, beside the root's, may bring the transfer back. That was not tried, and nor was the cause of `neighbour_misbehaved` traced.

## Why that was not shipped

- It shortens the wrong answer, and does not end it. The root serves old books until the custodian is rebuilt, and at that moment the custodian already raises `child_differs` and suspends the institution.
- It stops the root, and so every trade in the network, and we have not shown that the transfer then comes back.
- It covers only what the root itself pays. A transfer between two institutions under two lost custodians has the same hole, and sealing those would add a message to every transfer.
- It needs a new level of the links, which the patch does not open. Any level above 2 now makes tickets bear their route's level, and every link announce itself. It would also tell each custodian which transfers are the root's own.

## What was built

It is the model's fourth design again, with no new message. The seal is the one that SETTLED has always borne, and it names a position on the link.

| Witness | How the root gets the seal | How it knows that its books lack it |
|---|---|---|
| A child that is ahead | It asks for testimony with the id 0, which cuts nothing | The position is past what the child has acknowledged, and the outbox has no such settlement there |
| An institution under a lost custodian or bank | That hub had passed the seal down. It shows it before its rebuild ends, and asks the root again | The position is one that the cut skipped. The institution does not know it, so the root tries 4,096 |

The hub waits for the root's second answer, so a root that stops finds it still rebuilding. That is the old case of two neighbours that are lost together, and the transfer comes back on the operator's word.

| Choice | Why |
|---|---|
| No count of the root's own, as in the first attempt | It needed a message beside each transfer, and covered no trade |
| The root does not search its journal | A liar could make it read for ever |
| Not the last position that each holding records | A new scale moves a holding, so sound books could have been stopped |
| A trade's cash bears the seal too | A cash root could otherwise refund a trade whose seller has been paid. It costs 16 bytes a trade. The shares need none, since the cash root is their witness |
| A false seal has its child ignored for an hour | A forgery passes once in 2^32 tries, and a page is 2^14 of them. We first demanded a known holder's code too, but a root's own codes fill a quarter of that space |

## What is left

A root on old disks serves until one witness can speak: a child that is down for over a second, or one that runs 0.5.0, or an institution whose hub has yet to be rebuilt.
In that time it hears exactly what sound books would beside a child that is only down, so by the model it must serve in both cases or wait in both. A hub that goes on without that institution shows no seal either, and suspends it as before.

The model's last design [has since been built](outcomes-wait.md), and closes that for all but a covered cash root's trades.

A child that is ahead only by messages that settle nothing has no proof. The root serves, with `child_ahead`, and nothing that it says is false.

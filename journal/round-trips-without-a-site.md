# The round trips without a near site

**Decision: leave the path as it is. Each commit takes one round trip, and what could be overlapped is about 70 ms of a wait of 1,200 or more.**

## The question

Without north, the typical trade took 1.2 to 1.7 s at 60,000 a second, where 16 commits of 20 ms need 0.36. Does a trade wait in turn for round trips that no promise needs?

## The count

| Step | Round trips in turn | Why |
|---|---|---|
| A commit | 1 | |
| Confirming its digest | 0 | The leader says that it has synced while the entry is on its way, so the follower applies it and answers unasked |
| The keeper | 0 | It is sent the entry with the follower. By way of a distant carrier, that is still one round trip |
| A link whose leaders are in different sites | A half each way | Only at ledgers that have moved to the distant site |
| The bookmark, once, before a client is told | About 1.5 | The parent's majority must hold it, and one is open at a time |
| An uncovered ledger's tag, once, beside the bookmark | 3 to 6 | It is logged, swapped at the referee and logged as granted, and one is open at a time |

We checked that in the simulator, with 73 of `full`'s ledgers, 200 trades a second, syncs of 1.5 ms and no wait for a processor. The distant site adds 18 ms to a round trip. One seed each:

| p50, ms, for a route of | 11 commits | 14 | 20 | Each further commit | All: p50; p99 |
|---|---|---|---|---|---|
| Calm | 229 | 231 | 293 | 7 | 242; 343 |
| Without north | 477 | 554 | 709 | 26 | 542; 718 |
| The same, with every leaf's keeper lost too | 520 | 597 | 776 | 28 | 587; 782 |

So a commit costs 19 ms more, which is one round trip. The rest of the path costs about three more, and a lost keeper two and a half.

## Options

| Option | It would save | Verdict |
|---|---|---|
| Tell clients on the referee's answer, before the grant is logged; keep two tags open | Up to 45 ms, at a third of the leaves | Not built. Both change the rule that makes a restore safe |
| Keep two bookmarks open | About 10 ms | Not built. It doubles them on machines that are full |
| **Have a fresh read wait for the bookmark and the tag once, and not twice** | One such wait for each read, and for each stream that moves to a new leader | Built. The first wait guarded nothing, since the books were read again after it |

Distance thus explains 0.55 s. The rest was waiting for a processor, most of all at [a few starved hubs](starved-leaders.md#the-problem).

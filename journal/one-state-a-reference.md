# A reference has one state under four eyes

## The problem

A waiting move lived outside the books, as a proposal. Only today's rule led to it, and it lapsed after a day. So the books and the proposal could give two answers, as [here](bugs/rejected-move-is-booked.md) and [here](bugs/booked-move-is-rejected.md). The options below were argued, and not measured.

## The choice

Each request is first looked up among the proposals, under any rule. A proposal for a move or a credential ends only in a booking, or in a refusal that is kept for good.

| Question | Chosen | Not chosen |
|---|---|---|
| A move that lapses | It is refused for good | Let a copy wait anew. Once the rule was off, a late copy would book what nobody had approved |
| An approval ahead of its turn | It is refused, and nothing changes | Keep it until its turn. One approval could then book 50,000 moves in one entry, and "approved" would not mean booked |
| What keeps its order | A batch, with those that continue it | All of a client's moves. One doubtful move would stop a whole desk |
| The cursor of the listing | The time, the queue and the place in it | One series of numbers, which would let a desk count the others' proposals |
| A revoked maker | Nobody can approve it until a valid credential sends it again | Drop it. A restore revokes every maker, and a matched trade cannot be dropped alone |

A first draft queued a move behind a waiting one only if its reference had no answer yet. A new try under a refused instruction's reference has one, and would have been booked with no approval.

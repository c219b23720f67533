# Changing a party's own accounts

**Decision: a reallocation is the whole instruction sent again under a number of its own. The party keeps its row.**

## The problem

One fund that was short by USD 25.13 failed a block of USD 132,208.93 for 40 funds. The trade was matched, so an amendment got `already_matched`. The way round took two cancels and two new instructions, and needed the other firm, though no other ledger knows of an account.

## Options

These were reasoned from the code. Only the last was built.

| Option | Verdict |
|---|---|
| Let an amendment through if only its accounts differ | It needs no new field, and was our first plan. But an instruction's secret is derived from its amendment's number, and its settlement bears that secret's mark. After a loss, the version that the desk last sent would find no legs, and only the one with the old accounts could claim them. It would also leave out trades by ticket |
| A control, like a hold, with accounts and a revision | A supervisor could use it. But amounts need their asset's scale, so the server would read the books before it could parse the request. Files, four eyes, scopes, remembered refusals and claims would each need a second path |
| **The instruction again, with `reallocation` n** | No account is in the secret, and nor is this number. So every version has one hash, and any can claim. Parsing, files, scopes and approvals are those of any instruction |

The number lies in the order's remarks, with a checksum of version 0, by which a late copy of that is told from a conflict. An order that was never reallocated has the bytes that it had, and its row has no new field.

The row's legs are replaced in place, as a new scale replaces them. An EXPECT may stay out, since the relay asks the row for its accounts only as it books. `ReallocationTest` sees no message leave. Under a lock the request is put off, and not kept for later: an answer of "taken" would otherwise be followed by a settlement on the old accounts.

## The pause

To have another account pay is to fund the trade, as a move does. A program could do it on each credit, and the trade would point to that credit. So one that was short still owes its pause, and one that is paused keeps its end.

That alone would make the feature slow where it is most wanted: in a quiet security the pause has a median of half an hour. But if the ledger has had no credit in that asset since the trade joined its line, there is no credit to point to. The parent sees a late trade with nothing before it, as after a release. Such a trade goes at once. Refunds and internal credits count as credits, so their time is now kept too.

We first thought of skipping the pause once the latest credit is a minute old. With credits five minutes apart, a program that polls every 90 s would then give each one away.

`scenario timing-leak --seed 1` has a firm whose program reallocates each short trade to the account that has just been credited. The parent's best advantage is 0.12 in securities and 0.15 in cash, the same as when the program moves each credit to its desk.

## What is left

- After a loss, the version that is claimed takes the legs, unless its lock's code shows a later one. See [that bug](bugs/lost-reallocation-books-old-accounts.md).
- A rejection stops the trade, as for any instruction. Keeping the old accounts in force until an approval would be kinder, and needs a proposal that is neither a move nor a hold.
- sese.030 has no element for an account. sese.038 has, and we have no schema for it, so a sese.023 carries the number in its notes.

# The new epoch in a user's hands

After an accepted loss the books refuse every write of another epoch. This page is about the other half: how a person takes up the new epoch, and how an operator knows what to do next.

## Who takes the new epoch

The epoch protects only while the sender of an old request does not know the new one. In 0.5.0 a script that ran `release` again with the whole ledger's profile paid an expired payment, because the command read the current revision by itself. Any such automatic step brings that bug back.

| Option | Why not, or why |
|---|---|
| The client reads the epoch when it connects | A script that is run again connects again |
| The server takes an issued token to be of the current epoch, since a loss revokes all others | It needs no header. But the tokens of `credentials.json` outlive a loss, and a program that is only given a new token would replay its outbox |
| A command changes the profile in place | Every script that names that file then acts again |
| **The epoch comes only in a new profile file** | Chosen. `credential issue` writes it with the new token, and `new-profile` for a token of `credentials.json`. Neither overwrites a file |

The cost is that `--ledger` cannot instruct after a loss, until its operator moves a new profile over the old one. That move is the one deliberate way to let an old script act.

## Operators' procedures

Our first design had the server exempt `resume`, credentials, cards and suspense from the check. If they needed the new profile, every operator would overwrite the old one in the first minute. That design was wrong for late copies: the revision of a drain goes back with the books, so a late `resume` could end the drain that follows a loss.

So the ledger checks every write, and the commands for procedures read the epoch once, when they start. A copy that was in flight bears the old one. A script that runs such a command again still acts, as it would at a ledger that had lost nothing. None of them opens, matches or moves anything. The default is the safe side: a command bears its profile's epoch unless it extends `ProcedureCommand`.

The console takes the epoch once, at sign-in. An issued token that works was issued after the loss, so it takes the books' epoch. A token of `credentials.json` takes only that of the profile from which it was filled in.

## One step, or all

`next-step` was to print exactly one step. While a ledger serves nothing it does. Afterwards it cannot tell that a token is to stay revoked, or that the desks have claimed all they can, and a single step would then never change. So it prints all that are left, in order. The two steps that nothing in the books can show to be done end when the operator clears the alarm of the loss.

It never fills in the number of funds, although the books have one. That number is asked for because the books may be wrong about it.

## The file of what was open

A reference that ended as `lost` stays used, so the file adds `-anew` to each. A random suffix would make a second copy of the file a second set of trades.

A block's two legs are stored as separate lists of accounts, while a file's row pairs them. Lists of equal length are paired in order, and one cash account is spread over the rows. Any other block gets a row with no account, which stops the file, since a row that is left out would be missed.

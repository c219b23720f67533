# Who can confirm a restored ledger

## The problem

A restored ledger serves once each neighbour's end of their link agrees with its own. Two ends that both went back agree too. Release 0.2.0 guarded against that with silence:
a restored ledger answered a neighbour only once its other links were confirmed, and a frozen one never. Tests on real processes showed that to be both unsafe and stuck.
An institution and its fund lost a settled transfer of 400 shares, four ledgers in a ring waited for ever, and so did the parent of a frozen fund.

## Options

| Option | Outcome |
|---|---|
| Only a serving ledger confirms | Safe, but a custodian and its client that are restored together both need an operator, though the root has seen every change between them |
| Go on past a frozen child by itself | Unsafe at an institution: the fund's old positions say nothing of a transfer after both backups |
| Say why an answer proves nothing | Tells a custodian that its client has funds |
| Move the parent's link at each admission, so that an earlier backup is behind | Needs no record outside the books, but tells the custodian of each new fund, and spoils backups that lack nothing |
| One bit: is this end a witness? | Chosen |

These were weighed by reasoning. Only the last was built.

## The rule

A witness knows that its end of a link lacks nothing that moved value. A serving ledger does. A custodian or a bank decides nothing, so it does once its parent has confirmed it.
Whatever crosses the roots' link moves a child's link too, so a root does once its children are confirmed. An institution and a root decide transfers themselves, so neither is a witness to its children while it waits.

Any answer can show a gap. A link with no witness is left to the operator, through `excuse`, which existed already. A ledger that has only restarted treats an answer from no witness as it treated silence.

## What is left

If both ends of a link lose everything after a transfer, no program can know of it. The ledger says that it cannot tell, and waits.

## Who is a witness to whom

Any answer can show a gap, but only a **witness** confirms a link, so two neighbours cannot confirm each other's old books. A link with none needs a [rebuild](rebuilding.md).

| A ledger that is | Is a witness to |
|---|---|
| Serving | Each neighbour but a child that is ahead of it |
| Restarted whole, and yet to hear its parents | Those parents, unless its books are empty. After 1 s, also each child that is not restored |
| On machines that had never run | No restored neighbour, until its parents have confirmed it |
| A restored custodian or bank | Its children, once its parent has confirmed it |
| A restored root | The other root, once its children are confirmed |
| Any other restored or frozen ledger | Nobody |

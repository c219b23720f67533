# A priority was lost in a failover, or in a stall that nobody had noticed yet

## Found by

A check of the core.

## How it showed

A funded sale of priority 9 fell due while its bank was paused, or only that bank's leader. A transfer of priority 0 took its shares, and the sale expired, on 8 of 8 accounts.

## Cause

A link counts as stalled only 2 s after a message goes unanswered. By then the lien had lapsed, since silence was taken for an absent buyer, and only a party that had failed an attempt asked after its route.

## Fix

A lien lasts 1.75 s, which covers a failover at any hop. A party with a priority that is unanswered after 250 ms has its ledger ping, so that news of a silent link comes down the deepest route in that time. The lien then lasts four times the lag longer, and a lag of 2 s is a stall.

Watching only the ledger's own link would miss a silence further up. Pinging only for parties that have liens would show a parent which instructions share an account, so it depends on the priority alone.

## Test

`AbsenceTest`, with silences of 0.4 to 12 s at several depths.

## Cost

A higher priority with an absent counterparty holds lower ones up for 1.75 s, not 250 ms. PINGs can hint that an unmatched trade has a priority.

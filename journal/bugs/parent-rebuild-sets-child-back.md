# A parent's rebuild sets back a child that lacks nothing

## Found by

The simulator, in 1 of 80 seeds that were aimed at wide losses.

## How it showed

An institution was rebuilt. Half a minute later its custodian was lost and rebuilt too. The institution, which had lost nothing more, fell behind. Its operator had to accept a second loss, which ended its open instructions.

## Cause

A child that has accepted a loss took its parent's word for what it lacked. If the parent then gives up its books, those may have been old already, and both ends may have forgotten the same settlements. So a child falls behind if it accepted a loss within the hour, and has had no message that the parent's old books lack.

## Why it is open

No rule that decides when the parent's request arrives can mend it. Take two histories, in both of which the child is rebuilt, the parent is backed up, and the parent is later rebuilt from that backup.

1. The parent's books were right when they answered the child.
2. They had gone back unnoticed, and lacked a settlement that the child had lost too.

The second parent has the same books as a first one for which that settlement never happened, so it sends the same bytes throughout. The child must therefore do the same in both.
If it serves on in the second, it tells a claim of that settlement that nothing proves it, and lets a desk move shares that are gone. That is a wrong answer. Falling behind in the first costs a rebuild, and every outcome that it reports is true.

The histories first differ when the parent has heard its own parent, and finds legs that no child explains. The last option below waits for that.

| Option | Verdict |
|---|---|
| Until the alarms are cleared, as in 0.5.0 | Clearing any alarm then changes what the ledger does |
| Until the ledger is resumed | That is the runbook's first step. The parent's operator may take far longer to give up old books |
| The parent says when its books went back | Old books that ran on do not always know, and the time that it sends today also decides what it takes as booked |
| The child serves nobody until its parent's rebuild has ended, and falls behind only if legs are left unexplained | It seems safe, and would save the second rebuild but not the stop. It needs a new message, a new stage and a model. A child that is absent leaves legs unexplained too, and a parent on 0.5.0 would never say. The child would also have to answer as one that may have forgotten, so a root would hold attempts for a ruling. Not built |

## Test

`LostInstructionsTest.aChildThatLacksNothingServesOnThroughItsParentsRebuild` is expected to fail. The two cases beside it show why the rule is there, and that it ends after an hour.

# A parent's rebuild sets back a child that lacks nothing

## Found by

The simulator, in 1 of 80 seeds that were aimed at wide losses.

## How it showed

An institution was rebuilt. Half a minute later its custodian was lost and rebuilt too. The institution, which had lost nothing more, fell behind. Its operator had to accept a second loss, which ended its open instructions.

## Cause

A child that has accepted a loss took its parent's word for what it lacked. If the parent then gives up its books, those may have been old already, and both ends may have forgotten the same settlements. So a child falls behind if it accepted a loss within the hour, and has had no message that the parent's old books lack.

## Why it is open

The child gets the same request whether the books that mended it were right or old. If it served on, a claim of such a settlement would be told that nothing proves it.

| Option | Verdict |
|---|---|
| Until the alarms are cleared, as in 0.5.0 | Clearing any alarm then changes what the ledger does |
| Until the ledger is resumed | That is the runbook's first step. The parent's operator may take far longer to give up old books |
| The parent says when its books went back | Old books that ran on do not always know, and the time that it sends today also decides what it takes as booked |

## Test

`LostInstructionsTest.aChildThatLacksNothingServesOnThroughItsParentsRebuild` is expected to fail. The two cases beside it show why the rule is there, and that it ends after an hour.

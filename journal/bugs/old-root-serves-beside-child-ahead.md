# A root on old disks ends a delivery as unsettled, though its child has booked it

## Found by

The simulator, in 1 of 160 fresh disasters. The root only answered requests there before it was rebuilt. A script then showed the wrong answer.

## How it showed

The depository's own delivery was locked, and its receiver's claim came. The delivery settled, and the receiver booked it. Before any client of the depository was told, its whole machines went back to just before that claim.
It served, and raised `child_ahead`. Its lock then ran out, so its desk was told `expired`, or `cancelled` if it had asked.

## Cause

[A client hears only what a bookmark reaches, but a neighbour may hear more](../bookmarks.md#the-rule). So these disks lack nothing that a client was told, and the other root lets them serve. Only the child knows better, and its word shuts only its own link.
The disks must be newer than the last bookmark, which is about 50 ms old while the other root answers.

We first feared that such a root could judge a refused request again. It cannot while bookmarks are taken, since a refusal waits for one too.

## Fix

The root asks that child for its postings, and stops if one bears [its own seal](../root-seal.md) and its books lack it. After an outage it lets no time pass until each child has answered, or for a second.

A child that is down for longer is heard too late. [No design avoids that](../root-seal.md#what-is-left).

| Other option | Why not |
|---|---|
| The root stops on `child_ahead`, or keeps every lock that the child might have claimed | Any child could then stop a root, or hold others' funds |
| No outcome leaves before the other root has its bookmark | One neighbour's outage would stop every trade |

## Test

`RestoredTogetherTest.aRootOnOldDisksDoesNotEndUnsettledWhatItsChildHasBooked`, also with a root that was down until its lock had run out.
The simulator lets such a root answer before its rebuild only if it lacked no settlement, or a neighbour was lost or cut off.

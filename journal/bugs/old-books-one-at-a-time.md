# Old books were served after disks were swapped in turn

## Found by

A check of replicas.

## How it showed

With one replica stopped and the parents away, the others were put on old data one after the other. A fresh read gave 1000 for 1500.

## Cause

A replica took a peer's assurance from any greeting and passed it on, so it outlived every disk that it was true of.

## Fix

A leader skips the wait for its parents only once a majority say, in their acknowledgements, that they are assured. A replica is assured only by holding, since its own start, all that an assured leader has committed. Greetings no longer carry it.

## Test

`UnheardParentTest.oldDirectoriesThatArePutBackOneAtATimeAreNotServedFrom`.

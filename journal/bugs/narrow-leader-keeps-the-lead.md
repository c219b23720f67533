# A leader on a very narrow line can keep the lead for ten seconds

## Found by

Seed 50636 at b063cac30, with `--aim slow-parts`. It fails in the same way at 11ecd6458.

## How it showed

At 20 trades a second, the lines of all nine ledgers' leaders narrowed at once to about 2 KiB a second. Eight ledgers had another leader within 5 s. The ninth, an institution, had one only after 9.9 s, and its calls timed out meanwhile. One of its trades was told after 10.45 s, where the stage allows 10. That trade settled for both parties.

## Cause

The trace shows that the party was told 0.4 s after its ledger's leader changed, and 5 s after both outcomes had been sent to it. Why that change took so long was not traced. Our guess is that enough small frames got through to keep the followers from standing.

## Why it is open

It was found as the last CI run began. It has no test but that seed, which replays only on those commits. The stage's limit is unchanged.

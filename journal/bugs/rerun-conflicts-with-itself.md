# A command conflicted with its own first run

## Found by

The tester of clients.

## How it showed

A first run with `--deadline 1m` met overload for 9 s. The same command then got `reference_conflict`.

## Cause

The term is inferred from the deadline and the time of arrival, and only a tenth of it was allowed for a late arrival.

## Fix

The whole timeout is allowed on that side. A rerun whose look-up came just before the first copy looks again.

## Test

`RelativeDeadlineTest`.

## Cost

A rerun whose term is longer by less than the timeout passes for the same, and keeps the first deadline.

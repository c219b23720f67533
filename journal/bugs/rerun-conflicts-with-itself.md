# A command conflicted with its own first run

## Found by

A check of clients.

## How it showed

A first run with `--deadline 1m` met overload for 9 s. The same command then got `reference_conflict`.

## Cause

The term is inferred from the deadline and the time of arrival, and only a tenth of it was allowed for a late arrival.

## Fix

Each try counts its deadline from its own start, so the one that is taken arrives on time. A run that meets a conflict looks again, and knows its own copies by their deadlines.

We first allowed the whole timeout for a late arrival. That took `1m` after `30s` for the same term, and needed a looser test, so it was undone. A copy that lies in a paused replica for over a tenth of its term still makes a rerun unsure. That rerun is refused, changes nothing, and names the deadline to give.

## Test

`MisleadingAnswersTest.aDeadlineFromNowCountsFromTheTryThatIsTaken`. `RelativeDeadlineTest` is as it was in 0.2.0.

# A page that was bad on every disk was asked for without end

## Found by

A check of the fixes, as a lead. A test then showed it.

## How it showed

The three replicas asked each other for one page as fast as the network allowed.

## Cause

A request for a page that is bad here too starts a repair here, whose requests start one at each peer again.

## Fix

For a minute after it has given a page up, a replica starts no repair on a peer's request. Its own readers and its daily check still do.

## Test

`HistoryOnDiskTest.aPageThatIsRottenEverywhereIsNotAskedForEndlessly`.

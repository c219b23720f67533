# A frame that came as a loop closed was never given back

## Found by

The tests' check for leaked buffers, once, on a busy machine.

## How it showed

`PeerNetworkOnSocketThreadTest` ended with a buffer unreleased.

## Cause

A socket thread closes after its loop, which drops whatever is posted to it meanwhile. We found this by reading, and did not trace that buffer.

## Fix

A frame is copied out of its pooled buffer before it is posted.

## Test

`OnLoopTest.aFrameThatComesAfterTheLoopHasClosedIsGivenBack`.

## Cost

One more copy of such a frame, at a root.

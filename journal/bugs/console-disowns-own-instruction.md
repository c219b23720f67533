# The console called its own new instruction a repeat

## Found by

A check of clients and the console.

## How it showed

A connection was reset after one press of Instruct. The form said that nothing new was instructed, and to give a new reference. Doing so opened the sale twice.

## Cause

Chromium sends a POST again by itself when a kept connection dies, and the page sees only the second answer.

## Fix

A repeat is of this press if the form drew its reference, or if a look-up just before found it unused.

A check of that fix had the browser's second copy meet a replica with no leader, and the next press was called a repeat again. So the console now takes a 503 `unavailable` or a 429 for a doubt, on any write.

## Test

`ConsoleDoubtTest.aPressThatTheBrowserSentTwiceIsNotCalledARepeat`, and the test after it.

## Cost

One more read for each reference that is typed into the console.

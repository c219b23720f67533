# The console called repeats accepted

## Found by

A check of the console, in headless Chromium.

## How it showed

A file sent twice was "3 accepted" both times, and a repeat of a cancelled instruction closed the form. In a short outage, new rows were `sent_before`.

## Cause

The page ignored `created`. The server took its own second copy of a batch for a repeat.

## Fix

Repeats are counted apart, Send lists the refused rows, and the form stays open on a repeat. Before its first row, an upload reads the log's time from fresh books. A row that it had to send twice is new if it was instructed after that.

Two other ways failed. The replica's own time lags, and called a true repeat new. The hash of a row's secret is exact, but a purchase has none.

## Test

`ConsoleDoubtTest.repeatsAreToldFromNewRows`, and in `RefusedMeansNotDoneTest`, `aRowWithATicketIsNewThoughTheReplicaSentItTwice` and `aTrueRepeatIsNotNewThoughTheReplicaSentItTwice`.

## Cost

One more round trip to the leader for each upload.

# The console called repeats accepted

## Found by

The tester of the console, in headless Chromium.

## How it showed

A file sent twice was "3 accepted" both times, and a repeat of a cancelled instruction closed the form. In a short outage, new rows were `sent_before`.

## Cause

The page ignored `created`. The server took its own second copy of a batch for a repeat.

## Fix

Repeats are counted apart, Send lists the refused rows, and the form stays open on a repeat. The server calls a row new if its own unanswered copy opened it, which the hash of its secret shows. A purchase has no secret, so it is still `sent_before` then. Going by the time of arrival was tried, and called a true repeat new, since a follower's time lags.

## Test

`ConsoleDoubtTest.repeatsAreToldFromNewRows`, and `RefusedMeansNotDoneTest.aRowIsInDoubtWhileItsFirstBatchMayStillArrive`. `aRowWithATicketIsNewThoughTheReplicaSentItTwice` shows what is left, and is expected to fail.

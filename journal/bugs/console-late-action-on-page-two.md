# A late dividend was hidden on the second page

## Found by

A tester, in Chromium.

## How it showed

With 20 finished actions before it, a late one gave no warning and no exception, and the Pay form was missing.

## Cause

The list is in order of id, and the panel judged only the page that it showed.

## Fix

If there are other pages, the panel reads them too for its warning and its form. Late actions count as exceptions.

## Cost

One request for each 100 actions. The panel rests a second for each further request.

## Test

`ConsoleDividendsTest.aLateActionOnALaterPageIsWarnedOfAndCanBePaid`.

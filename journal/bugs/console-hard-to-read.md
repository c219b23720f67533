# Parts of the console were out of sight or easy to misread

## Found by

A tester, in Chromium.

## How it showed

- In a low window, a form's error and its doubt were below the edge. Controls overlapped, a column was cut off, and the Announce form did not fit a phone.
- Change accounts on a block called the cash optional, did not name a wrong account, and left cash with a replaced fund without a word.
- The dividends panel lacked the ex-date and the paying ledger, and lost its forms if one read failed. A search did not find an action.
- A rejected payment read as cancelled, and the time to an expiry as the time to the next day. An approver's message never went away.

## Cause

The page had been tried only in a large window, and newer features had been added to it with the API's own words.

## Fix

Errors scroll into sight, rows wrap, and each text says what it means. Change accounts asks about cash that stays behind.

## Cost

Showing a cancelled instruction reads the record of who did what once.

## Test

`ConsoleFormsTest`, and in `ConsoleDividendsTest`, `aSearchFindsAnActionAtAHolderAndAtTheDepository` and `theFormsComeThoughTheCalendarFailsOnceAndFitANarrowWindow`.

# The manual named an option that follow lacks

## Found by

A check of clients, by hand.

## How it showed

`credentials.md` said to read another client's events with `--client NAME`. `follow` and `advice` refused the option.

## Cause

The sentence ran together events, which only the API gives for another client, and the commands on instructions.

## Fix

The page lists the commands that take the option. None was added.

## Test

None, since only the manual changed.

## Cost

None.

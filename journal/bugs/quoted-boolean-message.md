# A quoted truth value was told to be an object

## Found by

A check of clients, by hand.

## How it showed

`"hold": "false"` was rightly refused, but with "must be an object".

## Cause

The wording of a wrong type knew no booleans, and no 64-bit numbers.

## Fix

It names both.

## Test

`BadRequestTest.saysHowATruthValueIsSpelled`.

## Cost

None.

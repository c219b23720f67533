# A remark made a trade internal

## Found by

A check of clients.

## How it showed

`SEE MEMO COMPLIANCE/INTERNAL/0A7` in a sese.023 became `internal: 0`, and the real buyer got `ticket_mismatch`.

## Cause

The pattern had no boundary on either side.

## Fix

The mark must stand apart. Joined to other text it is passed over, unless it could be the mark without its space, which is refused.

## Test

`Sese023Test.aMarkCountsOnlyApartFromOtherText` and `aMarkThatMayBePartOfANameIsRefused`.

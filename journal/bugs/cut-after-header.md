# A sese.023 file that was cut after a header passed as whole

## Found by

A check of clients, by reading the code.

## How it showed

A file of appended headers and documents that ended after a header was carried out, with no word of the missing message.

## Cause

Each appended part is a whole XML document, and nothing asked that a header have a message.

## Fix

A file that ends in a header outside any wrapper is refused, unless it starts with a message and has as many headers as messages.

## Test

`Sese023Test.aFileThatIsCutOffBeforeAMessageIsRefused`, and `aHeaderMayFollowItsMessage`.

## Cost

None. A cut between two whole messages with no wrapper leaves a valid file, and cannot be seen.

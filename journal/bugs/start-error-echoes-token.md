# A start-up error quoted a token

## Found by

A check of privacy and access.

## How it showed

A token pasted without quotes into `credentials.json` appeared in the log.

## Cause

The error included the JSON parser's message, which quotes the text that it stopped at.

## Fix

The error gives the line and the column.

## Test

`ConfigFilesTest.textThatIsNotJsonIsNotQuoted`.

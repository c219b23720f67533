# An appended message was read in the first one's encoding

## Found by

A check of clients.

## How it showed

After a message in ISO-8859-1, `Zürich-1` in UTF-8 was stored as `ZÃ¼rich-1`. Sent again it was a second sale, and its cancel missed the first.

## Cause

The parser keeps one decoder for all the documents of a file.

## Fix

`Encodings` marks the characters that a later document may have meant otherwise, and a reference with one is refused. Text that is only passed over stops nothing. A message that a wrapper holds as text, or with no namespace, was skipped in silence, and is now refused too.

## Test

`Sese023Test.anAppendedMessageIsNotReadInTheEncodingOfTheFirst` and `aWrapperHidesNoMessageAsTextOrWithoutItsNamespace`.

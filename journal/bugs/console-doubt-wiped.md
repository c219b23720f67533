# Another file of the same name wipes the console's doubt

## Found by

A check of the fixes to links, copies and the console.

## How it showed

An upload got no answer, and the page said that its rows might still take effect. The next file had the same name and other rows. The doubt then went, though the first file's row was live.

## Cause

`upload.js` keeps its doubts by the file's name.

## Fix

It keeps them by a digest of the content. A file of the same name or the same content is marked as resent, and only the same content ends the doubt.

## Test

`ConsoleDoubtTest.onlyTheSameContentEndsAFilesDoubt`.

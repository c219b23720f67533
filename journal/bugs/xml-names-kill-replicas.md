# One XML file killed two replicas

## Found by

A check of clients.

## How it showed

A wrapper with 7 million different element names exhausted a heap of 512 MiB, and the client took the file on to the next replica.

## Cause

The parser keeps every name that it meets, and has no limit on their number or length.

## Fix

`BoundedReader` counts the names of every kind, and meters the bytes that one tag may take.

## Test

`Sese023Test.boundsTheNamesOfAWrapper` and `boundsOneTag`.

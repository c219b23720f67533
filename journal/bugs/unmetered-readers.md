# Handshakes and fruitless searches escaped the readers' share

## Found by

Reading the code, for [noisy readers](../noisy-readers.md).

## How it showed

No run has shown a stall from them.

## Cause

A loop worked out the TLS handshake of each connection that it accepted. A download rested only after it had sent something.

## Fix

Those handshakes now run on one thread for clients and one for peers. A search of `actions` or `fails` rests at each page that it reads. Statements and `finished` read only the pages on their accounts' trails, and still rest only as they send.

## Test

`SearchesTest`. No test shows which thread does a handshake.

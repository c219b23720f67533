# A leader went on after an Error, with half an entry applied

## Found by

The reader of the libraries' sources.

## How it showed

With little direct memory, a leader's fresh reads lacked up to 573 acknowledged moves. It later stopped as `diverged`, and its log did not say why.

## Cause

The index of outcomes threw `OutOfMemoryError` inside `Host.receive`, which caught only exceptions. Netty handed it to a handler that closed the connection in silence. `-XX:+ExitOnOutOfMemoryError` does not cover direct memory.

## Fix

The process halts on an Error on any thread. `Errors.escalate` is called wherever a library hands over what it caught: each handler's `exceptionCaught`, each step of a reply, each timer, and Netty's log, which alone hears of a task or a listener. Other threads have a default handler. A host also stops for good when an Error passes through it.

## Test

`HaltOnErrorTest`, with a process for each place.

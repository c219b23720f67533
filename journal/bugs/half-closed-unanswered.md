# A half-closed request got no answer

## How it showed

A client sent its request and shut down its side of the socket. Only an answer that was ready at once reached it, so a write or a fresh read got none.

## Cause

The end of a connection's input closed the connection.

## Fix

TCP does not tell a half-close from a hang-up, and work for a client that has gone should be dropped. So the end counts as a half-close only within half a second of a whole request,
and not from a client that asks for heartbeats. The connection closes after its last answer.

A TLS `close_notify` is still a hang-up, as it was in 0.2.0. Netty's engine for BoringSSL closes both directions when it reads one, so no answer can be encrypted afterwards.

## Test

`SurroundingToolsTest.aClientThatClosesItsSideAfterItsRequestsIsAnsweredAndThenLetGo`.

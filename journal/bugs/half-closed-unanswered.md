# A half-closed request got no answer

## How it showed

A client sent its request and shut down its side of the socket. Only an answer that was ready at once reached it, so a write or a fresh read got none.

## Cause

The end of a connection's input closed the connection.

## Fix

TCP does not tell a half-close from a hang-up, and work for a client that has gone should be dropped. So the end counts as a half-close only within half a second of a whole request,
and not from a client that asks for heartbeats. The connection closes after its last answer.

Netty's engine for BoringSSL closes both directions when it reads a TLS `close_notify`, so no answer can be encrypted afterwards. `HeldGoodbye` therefore keeps a last record of an alert's length from the engine until the answers have left. It knows the two lengths that unpadded TLS and the JDK give. An alert that is padded otherwise, or split between two reads, is still a hang-up.

That alone broke another guard: a replica that wakes from a pause finds the same bytes from a client that gave up, and must drop its write. So a write that arrives together with a goodbye waits for two interim responses, a quarter of a second apart. A closed socket resets the connection at the first, and the second fails.

## Test

`SurroundingToolsTest.aClientThatClosesItsSideAfterItsRequestsIsAnsweredAndThenLetGo`.

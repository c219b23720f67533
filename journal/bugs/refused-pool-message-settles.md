# A rejected message of a pool completes its block later

## Found by

A tester's script, `mixed/refused-pool-message-settles`, at 57aff34f9.

## How it showed

A held-up copy of a rejected last message settled to its account, once the desk had replaced the other message.

## Cause

A difference from a ticket was not remembered, since no copy of a plain instruction can ever fit. For a pooled message that depends on the others.

## Fix

Every refusal of a pooled message is remembered until a new try.

## Test

`PoolsTest.aRefusedPartStaysRefusedThoughTheOthersComeToFitIt`.

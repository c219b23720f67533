# An approver is not told that a revoked credential sent part of a pool

## Found by

Our own reading.

## How it showed

One credential sends the first message of a pool, and is revoked. A colleague of the same client sends the last. The block is approved, where a plain instruction of the revoked credential would get `maker_revoked`.

## Why it is open

An approval knows one maker, which for a pool is the sender that completed it. No fix has been built.

## Test

`KnownAccountIssuesTest.aPoolWithAMessageOfARevokedCredentialIsNotApproved` is expected to fail.

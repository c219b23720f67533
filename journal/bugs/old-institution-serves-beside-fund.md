# An institution serves old books beside a fund ledger that is ahead

## Found by

Seed 50300 at 11ecd6458, one of the last new seeds before the release of 0.6.0.

## How it showed

An institution with no keeper went back by 82 ms. It lacked one message to a fund ledger, and nothing that its parents had seen. It raised `child_ahead`, shut that link and served on, until its operator rebuilt it. The oracle demands that a ledger which must be rebuilt has judged no request since the blow.

A script then showed the worst case. The lost message settled a delivery to the fund ledger, which booked it. The institution's lock ran out, and it ended that delivery as `expired`.

## Cause

A delivery between an institution and its fund ledger moves no link to a parent. A parent's bookmark still covers it, but only answers to clients wait for the bookmark, and messages to neighbours do not. That leaves the time until the next bookmark. In the script, a blow at once goes unnoticed by the parents, and one after 100 ms, 1 s or 10 s halts the institution.

The fund ledger does know. But a child's word stops no ledger, and only a root has a [seal](../root-seal.md) by which a child can prove its word.

## Why it is open

It was found in the last hour, and each remedy changes the protocol, so it needs the model first. None was tried.

| Option | What it would cost |
|---|---|
| An institution stops on its own fund ledger's word | A fund ledger that lies could freeze its institution. A fund ledger that is down still says nothing |
| Institutions seal what they settle, as roots do | The same gap while the fund ledger is down, as [at a root](old-root-serves-without-witness.md) |
| An uncovered institution's messages to its fund ledgers wait for the bookmark, as its answers do | Up to one beat for each such message, and only while it is uncovered. It also works while the fund ledger is down, so it is the one to try first |

## Test

`RestoredTogetherTest.norBeforeTheyHaveOne`, in `simulator`. It is expected to fail. The case before it shows that a bookmark closes the gap. The oracle has no allowance for this, so a seed that meets it fails.

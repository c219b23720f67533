# An ISO statement runs a replica out of memory

## Found by

A tester's script, `limits/iso-statement-kills-replicas`, at 57aff34f9.

## How it showed

One fund's semt.017 of 1,000 movements, each from a block of 1,000, ended two replicas in turn.

## Cause

A page kept the whole of each block behind its movements, and the download claimed to keep nothing in memory.

## Fix

A block is dropped as soon as its shares on the page are known. A page ends at 10,000 shares, since one debit of cash may pay for a thousand. The download now takes room as a backup does, so a ledger that is over half full serves one at a time.

## Test

`LongStatementTest` shows the bound on a page. Only the script runs under the documented heap.

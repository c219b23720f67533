# A release that was refused ends its replica later

## Found by

The check of upgrades in CI, once it had a refusal in it.

## How it showed

Twenty seconds after a replica had refused a staged release, it halted with `UnsatisfiedLinkError` in a socket's read. It did so in 2 of 2 runs.

## Cause

The refused release's class loader was collected. By the error, and not by a trace, its copy of Netty's native library then unbound the methods of the classes that were serving. A rehearsal that ran to its end had kept its loader by accident, through a shutdown hook.

## Fix

No release's loader is ever collected. Both the serving release and the staged one see to that, since either may be 0.4.0. Each refused staging now keeps its classes in memory until the next restart.

## Test

`.ci/check-roll` goes on with the replica that refused.

# A recovery from an old folder lets a machine and a token back in

## Found by

Testers left both as leads, from reading the code.

## How it showed

- A replica was replaced, and the ledger was later recovered from a copy of the operator's folder that had missed that. The missed successor's certificate still spoke for its place.
- A spare token was withdrawn from `credentials.json` on the machines, and not in the operator's folder. The recovered machines took it again.

## Cause

`replace` compares its folder with the running replicas. `recover` has none to ask.
A move ranked by the number of its edition, so the recovery's move tied with the missed one, and shut it out of nothing. Only the profile's own token was checked.

## Fix

A move now ranks by the operator's clock, so a later one outranks any that its folder has missed. Neighbours compare ranks as before, so those on 0.5.0 need nothing.

`recover` keeps only the profile's token and monitoring's, and names those that it leaves out. `--keep-tokens` is the operator's word that the copies are current.

| Option | Why not |
|---|---|
| Log the file's tokens in the books, which the keeper has | Replicas' files differ during a rolling restart, so each change of leader could withdraw the new token or bring back the old |
| Refuse to recover until the tokens are confirmed | Every ledger with monitoring would need one more step, at the worst moment |
| Leave out monitoring's too | The operator would be blind during the recovery. That token reads no account |

## What is left

A folder whose profile is as old as its copies still brings back that profile's token. After a recovery from a folder that may be old, [change that token](../../docs/integrate/credentials.md#credentials-in-a-file).

`recover` cannot mend this with what is stored today. Take two histories. In one, the token was withdrawn on the machines after the folder was copied. In the other it never was. The machines are gone, and the keeper's log holds no token of the file, so `recover` reads the same bytes in both. The token must fail in the first and work in the second.

| Option | Why not |
|---|---|
| Give the profile a new token at every recovery | It is safe in the first history. In the second it shuts out every program that has the profile, after a recovery that lost nothing |
| Log each token that a replica's file once had and now lacks, as withdrawn for good | This would tell the histories apart. But a machine that returns from an old image lacks the newest token, and would withdraw it. So a majority must agree, which needs a new entry and a new stored table. It is not built |

## Test

`KeyringTest.aRecoveryFromAFolderThatMissedAReplacementShutsThatSuccessorOut` and `DisasterTest.aSpareTokenThatOnlyTheOperatorsFolderHasDoesNotComeBack`.

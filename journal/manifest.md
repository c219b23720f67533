# What a disk should hold

## The problem

A start knew of a file only from another that followed it. So the newest segment, or a snapshot with no later entry, could vanish unseen, and `vouch` then lost an acknowledged write. The same inference doubted a sound disk whose log held void entries. Nothing said whose a disk was.

## Options

| Option | Why not |
|---|---|
| Seal a segment when the next begins | It fails when both are gone, and writes to a file that holds synced data |
| One manifest with everything, rewritten at each roll and snapshot | Two more syncs a roll, and the log's thread would wait for the snapshots' |
| **The newest segment in the manifest's name, and the rest in that segment** | Chosen. One more sync a roll, and none for a snapshot |

Each record follows the file that it names, and comes before anything that relies on that file. So a crash leaves more than is recorded, never less. The test restarts from the state after every rename and deletion.
With that, entries that do not join on need no longer be taken for a loss.

The owner is the digest of the operator's first authority, which a change of authority leaves alone. `HOST.json` would not do: it lies outside the folder, and is written afresh when it is missing.

## What it cannot see

A whole folder that is older is consistent, and so is a last batch whose write the drive dropped. Both count as an old disk. Data of earlier releases names no owner, and is stamped on trust.

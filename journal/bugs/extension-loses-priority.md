# A trade loses its funds to a lower priority when the day is extended

## Found by

A tester's script, `core2/extension-loses-priority`, at 57aff34f9.

## How it showed

With 20,000 dated instructions between two rivals, the older one of priority 0 settled, and that of priority 9 was left short. A change of the calendar wakes rows oldest first, 2,000 at a time, and a row that is yet to be woken has no lien.

## Why it is open

No fix has been built. Waking rows with a priority first would not order two priorities. Giving all one time, and starting none until the sweep has ended, needs a stored field and holds up other timers.

## Test

`ExtensionPriorityTest.evenIfThousandsOfDatedInstructionsCameBetweenTheTwo` is expected to fail.

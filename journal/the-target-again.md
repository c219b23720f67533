# The target again

**The question.** At `266c48667` the target's run told 75 parties late, and its three deepest dips came with a root's heap growing. Hubs now start with their whole heap, starved and slow leaders leave, hints are sent once, the door reads one lag, and crowded machines make fewer entries.
Is anybody still late at 100,000 a second while a site is lost, and is there a rate at which the whole run passes?

**The machines.** One machine's disk is full at a quarter of that rate, and it has no distance or robbed hosts. The target allows 512 cores, of which two thirds must carry everything, so fewer than [last time's](where-the-time-goes.md#the-targets-run) would not answer.

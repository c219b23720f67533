# Work that is set aside

At `ace5d9e4`, `SeedsTest` failed twice. In seed 31 an institution and its bank are lost a second time, and the institution's rebuild never ends. In one seed of `LostBooks`, a group never became whole.
Without `ae7a1b13`, seed 31 still fails, and 204 seeds of `LostBooks` passed. Neither fault is traced, and either may be older than the change that drew it.

So everything but this journal went back to `ab23c5a4`, where that test passes, with mends for the faults that CI found there. All the later work is in `e9dffb85`. Revert the commit that added this page to have it again.

**Until then, a fix that a page added or changed after `ab23c5a4` describes is not in the code,** and neither is its test. `git diff --stat ab23c5a4 e9dffb85 -- journal` lists those pages.

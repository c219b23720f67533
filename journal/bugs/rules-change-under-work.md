# The depository's rules changed, or were lost, under work that they had judged

All five showed on real processes, and are fixed.

| What happened | Cause | Fix | Test |
|---|---|---|---|
| A rebuilt depository had its backup's calendar and list. An issue that was sent again made a second asset of one ISIN, in whole units, and adding a holiday reopened the weekends everywhere | Bulletins only went down | The cash root keeps them all, and gives them back. No ISIN in issue is issued or listed with other decimals, which also covers the loss of both roots. Children are not asked, since one could forge a calendar | `RebuildRulesTest` |
| After a rebuild, a purchase that had settled stayed held, with both legs in suspense | Its debit was compared under today's tolerance, and its date under today's calendar | Its mark already says which version settled, so neither is consulted | `aCopyIsNotJudgedByRulesThatHaveChangedSinceItSettled` |
| Two sides within a widened tolerance stayed unmatched, with no difference shown | A pair was compared only when one of them came | New tolerances give every open taker a second look | `aWiderToleranceMatchesWhatIsAlreadyOpen` |
| A trade by ticket, or with a deadline, settled on a day that had been made a holiday | Only those that are carried over asked whether their day was still open | All open on the first business day from their date | `whatIsNotCarriedOverDoesNotSettleOnADayThatBecomesAHoliday` |
| Taking a past holiday off the calendar gave each open fail a row for it, as its own fault | Every review went back to the last recorded fail | It goes back only to the day that was due | `aDayThatIsOpenedOnceItHasPassedIsNoFail` |

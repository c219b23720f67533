# Days, moments and missing deadlines

## The problem

0.4.0 kept a plain date as midnight UTC, and "no deadline" as 23:59:59 UTC. Six places used those as real moments, and a real moment could be taken for either. Seven scripts showed it, four of them with money that moved at the wrong time.

## The design

`SettlementDate` is `None`, `Day` or `Moment`. A day has no instant, so only `BusinessCalendar.opensMillis` can open it. An order's `Until` is `Stated`, `CutOff` or `EndOfDay`, and look-ups show only the first. Tickets and notes keep the spelling of 0.4.0. `Deadlines` is the one place that gives a default.

The options were argued, and not measured.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How does a time at midnight UTC travel? | As the millisecond after it, which 0.4.0 also reads as a time | A new bit at level 2. Such a trade would be refused until both routes were upgraded, and 09:00 in Tokyo is a usual time |
| And a stated deadline at 23:59:59 UTC? | As the millisecond before it | The same |
| Does `23:59:59Z` beside a date still mean none? | Yes, with the `Z`. With any offset, even `+00:00`, it is stated | Making it stated was built and taken back. The commands and the Java builder of 0.4.0 send it for every dated trade, and each would silently lose its cut-off and its retries |
| What do a day and a time agree on? | The time. The side with the day also waits for its opening | The later by the calendar. Two ledgers can have different editions of it for a while, and would disagree |
| One side has only a date, and the other a later deadline | They match, and the first settles only in business hours up to that deadline | Ending both at the cut-off. The deadline is in every lock's terms, and the sides may work the cut-off out differently. Refusing the match would part trades that can settle |
| When does a time with no deadline end? | With its day in the calendar's zone. A new flag in the order says that none was stated, so a copy is a repeat under any calendar | 23:59:59 UTC, which gave a trade for 18:00 in New York one hour |
| Does a file's dated row take any ticket's deadline, as JSON does? | No, only one on that day | It was tried, so that every way in would give one order. Two tests showed that the refusal is promised: a sese.023 cannot state a deadline, and would settle up to a month late |

## Cost

An open instruction's row has one more word, for the agreed date. What 0.4.0 stored reads as it did: a time at midnight UTC that it took for a day stays a day.

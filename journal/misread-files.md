# Misread files

## The problem

Ordinary files were tried against 0.1.0. A later date under `Value Date` settled today, an unclosed quote made three rows into one, an
unquoted `2,500.00` was read as 2.00, and `GBp` as pounds. None gave an error. Writing clean samples again with one change each (74
variants of a file with the ten usual columns) showed none of these: each needs a column of the user's own, or two faults that cancel.

## Columns

| Option | Verdict |
|---|---|
| Skip what is unknown, and refuse titles that resemble ours (0.1.0) | `ISD` and `Status` resemble nothing. |
| Refuse every unknown column | Safe, but nearly every desk's file has notes, so the option to ignore would become a habit. |
| Read listed synonyms, pass over listed descriptions, refuse the rest if it has content | Chosen. A gap in either list costs an error, never a trade. |

## Shifted cells and hidden rows

Demanding that every row be exactly as wide as the header is the simple rule. It would refuse files that 0.1.0 read rightly, whose rows
end in a separator or leave empty cells out. So a wide row passes only if a strictly formed cell, such as a currency, stands after everything
that could have been split. The first version of this rule was wrong: it trusted any date, and a trade date shifted under `Value Date` is a good date.
A row that is both short and split has the right width, and only the shape of the number gives it away. See [two readings](#two-readings).

FastCSV 4.1 takes the end of the file as closing a quote, and 4.4 can refuse that. Two stray quotes are well-formed CSV, so a cell of
several lines is refused if it holds a row's worth of separators.

## Two readings

0.2.0 guessed at a split number by its shape, and read `1,250,000.00` before `Trade Date` as 1.00.

| Option | Verdict |
|---|---|
| Suspect any one to three digits before a cell of three | Refuses the ordinary `100,250.00` |
| Refuse if the joined cells also make a valid instruction | Spares that row, since joined it has no amount. But one `10,250,77124` under quantity, amount and an id refuses a whole export |
| The same, unless no row is short and the file speaks for this one | Chosen for 0.3.0, and [narrowed](declared-totals.md#run-on-numbers) since. Its price adds up, or rows that cannot be joined have cells of the same shapes |

Quoted cells are never joined, so the advice to quote can always be followed. What remains is a typed file in which only the split row leaves
a cell out, and the split's tail has the very length of the numbers in that column.

`RandomCsvTest` writes sales in eleven spellings, drops their quotes or cuts them at each byte, and demands the same instructions or a refusal.

## References

| Option | Verdict |
|---|---|
| Fold spaces and accents everywhere | Changes what a client reads back in its events, and puts the JDK's Unicode tables into replicated state. |
| Refuse all but one spelling | Refuses ordinary text that 0.1.0 took. |
| Keep every character, and refuse only what some interface must trim or has already lost | Chosen. The ledger looks a reference up before it judges it, so stored ones still answer. |

0.1.0 stored a CSV row's no-break space as a plain one. Up to 0.5.0 an upload fell back to that spelling, if only that one was held, and from before the upgrade. Such a row is now refused.
A reference whose accents are composed otherwise than one in use is [refused](bugs/accents-book-twice.md).

## A term sent again

The ledger keeps a deadline, and not the `10m` that gave it. Storing the term would change the order's encoding for one command's sake,
so the command compares its term with the time from arrival to deadline. That needs a tolerance, and a client whose clock is out by more gets a
conflict that names the deadline to give. A late arrival is allowed the whole timeout, since the command itself tries for that long.

## How each spelling is read

| Spelling | Read as |
|---|---|
| `1,250.50`, `1.250,50`, `1 250,500`, `1'250.50` | 1250.50. All the gaps of one number are of one kind. |
| `1,500`, `1.500` | As the file's other numbers show, or else by `--decimal-mark`. In a comma-separated file with no decimal comma, `1,500` is 1500 unless the currency has three decimals, and then `1.500` is 1.5 |
| `2500,000`, `2500.000` | 2500, but refused if the file also has the other decimal mark, since it may be 2,500,000. In a comma-separated file, `2500,000` also needs another number that shows a decimal comma, or a currency with three decimals |
| `9.950E+01`; `1.23E+11` | 99.50; refused, because the spreadsheet has dropped digits |
| `usd`; `GBp`, `ZAr`, `GBX` | `USD`; refused, because these are minor units |
| `2030-01-31 17:00`, `31.01.2030 17:00`, `31-Jan-2030 5:00 PM` | That time in UTC, or in `--zone`. A stated offset always wins. |
| `01/02/2030 17:00` | As the file's other dates show. Otherwise give `--date-order dmy` or `mdy`. |
| `31-03-18`, where the year could be first or last | Refused. Write four digits, or if the year is last give `--date-order`. |
| `31-Mar-30` | 31 March 2030, but refused as a settlement date if 30 March 2031 would also fit the deadline |
| `$5`, `-5`, a deadline with no time, or one like a span, `09:00-17:00` | Refused |
| A reference | Exactly as written, less the space around it. `1.23457E+11`, `="007"`, `Err:502`, and `#` with no digit after it, as in `#N/A` or `#NV`, are a spreadsheet's doing, and are refused. |

# Agreed terms

## The problem

The readers took [parties and dates that nothing compared](bugs/terms-ignored.md). The two ledgers share only the ticket, so whatever they are to compare must be in its 200 characters.

## Names

The ticket has four bytes for each of two names: a digest of its letters and digits, salted with the hash. The names themselves would not fit, and a fixed digest would link all the tickets of one firm.
Two different names pass once in two thousand million. Nothing is proved, since the taker's own ledger makes the comparison.

| Question | Options | Chosen |
|---|---|---|
| A row has `Counterparty`, but never its sender's name. What is that compared with? | Nothing, which leaves the column ignored whenever both sides send files. The ledger's name always, which refuses a taker that named nobody and worked before. The ledger's name only if this side names its counterparty | The last. The server fills it in, so a look-up shows what was bound |
| And beside a BIC? | The other side would call this one by a BIC too, and a ledger has none | It stays unnamed. Two messages that each give only the other's BIC are not compared, until ledgers have cards with BICs |
| Which of a chain's five parties? | A digest for each level fits, but the API would need lists of names. The first is the custodian, which many clients share | The last. Two chains that stop at different depths are refused, which is the safe mistake |
| Is `Alder Capital Ltd` the ledger `alder-capital`? | Any looser rule is a guess, and a digest cannot be nearly equal | No |

The rest of what the readers pass over was gone through again. Agents, their accounts and the depository are fixed by the trees. Trade ids and dates, prices and brokers describe a trade that the ticket already identifies.
A ticker or a CUSIP is another name for the ISIN, which governs. A cash creditor or debtor that is not the trading party was a term, and is now refused.

## Dates

The ticket has the moment from which its issuer will settle, and not only the day, so that the taker's advice is right for a time too.
Midnight in Tokyo is 15:00 UTC on the day before, so the moment alone does not say which day was meant. Two guesses failed. Letting a time in the last 14 hours of a day also agree with the next took 09:00 in New York on the 12th for the 13th.
Comparing UTC days refused an eastern morning against its own date, and accepted it against the day before. So `SettlementDate` keeps the offset, but only where it changes the day. An undated order is no longer than before.
One moment agrees with itself in any two zones, and repeats its instruction, so that older instructions can still be sent again.

The taker is not made `scheduled` by the ticket's date. That status has always meant its own date, and programs rely on that. Its advice says `FUTU`.

An issuer that states no date [hears the taker's in a note](bugs/takers-date-unknown.md).

## Old tickets

A ticket is not stored, but follows from the order and the hash. So the new format would have changed the ticket of every open sale at the upgrade, and a repeat must give the same one.
Giving `tw1.` to every ticket with no date or name would still have changed the dated ones. An order therefore keeps its level, in a spare bit, and a plain order is no longer than before.
A taker's ticket is stored whole only if it is more than a mirror of its own terms, which costs up to 91 bytes.

## One description

The settlement date was in 37 files, and the codec's test for "has options" was a list that a new one could be left out of. `InstructionField` now has each field's name, form, description and accessor.

| Part | How a new field reaches it |
|---|---|
| Commands' options, `instruct --check`, copies of a request | Made from the description |
| `OrderCodec` | Takes the order apart with a record pattern, so it does not compile. It sets its flag by comparing with the usual options |
| CSV columns, the order, the look-up, the console's form | `InstructionFieldsTest` fails until the field goes there and comes back |
| `openapi.json` | `OpenApiTest` prints the line that it lacks. Splicing it in at run time would leave the file in the repository incomplete |
| `Lookahead`, for a new message | Its switch has no default |

Generating the request record itself was not tried: the Java client's users want named, typed accessors.

## The rules for names in full

- A name, a BIC or an LEI will do. Both sides use the same one, unless they have each other's cards. Only letters and digits count, without case or accents, so `Alder Capital` is `alder-capital`. A BIC may end in `XXX` or not.
- A side that gives a `counterparty` by name, and no `party`, goes by its ledger's name. Beside a BIC or an LEI that is on no card, or with `internal` 0, it stays unnamed, so give `party` too. A taker at another ledger that names its counterparty must, if the ticket calls it anything but its ledger's name. `N/A` or a dash names nobody.
- The refusal names `counterparty` if the ticket is from somebody else. If the ticket is for somebody else it names `party`, or `ticket` if you go by your ledger's name.

This catches mistakes, and proves nothing: whoever holds a ticket can still take it by naming nobody. Only [matching by name](../docs/integrate/matching.md) binds the party. The ticket has only a short digest of each name, against which its holder can test a guess.

# Blurring what the roots see of a dividend

## The problem

An institution sells its vouchers through both roots, and the rate is public. So the amount of a sale gives a holding. With one holder under a custodian, the depository worked out the exact proceeds of 40 holders in 40. The only remedy was for an institution to lock cash of its own in `income` for good, so no default had it.

Holders must get exact amounts, and all that cash crosses the cash root. We took that to mean that a default must have somebody lend or wait. That was the wrong guess. The sum must be exact, but a root need not know which sales add up to it.

## Options

| Option | Who bears it | Verdict |
|---|---|---|
| Sell a rounded amount, and keep the rest for the next payment | Holders, who wait for an unknown time | Not exact |
| Sell a rounded amount, and lend the rest from a float | Each institution. With 10,000 kept, the median error was 6% | It cannot be a default |
| The paying ledger rounds up, and nets it next time | Issuers, who lend to parties that they cannot name | A child could claim to be many |
| Whole lots first, and the rest a second later | Nobody | This was the old default. The rate tells which rest fits which lots |
| Common amounts in powers of two | Nobody | A round holding is not round in binary, so its digits would be a checksum. Not built |
| Common numbers of shares, times the rate | Nobody | The rate would then be no help, but each amount would show the ISIN to the bank. Not built |
| Common amounts, largest first | Nobody | The first sales would give each holder's leading digit. Not built |
| **Common amounts of 1, 2, 5, 10 and so on, in a secret order, with gaps that have no memory** | Holders wait about 7 s, and the network carries about 12 trades for each institution | Chosen |

One piece is sold at a time, so the chain of secrets by which rebuilt books find their lost sales is unchanged. Selling all at once would be quicker, but a rebuild would have to seek a chain for each amount.

The rule that sold only a round number against a float is gone. Cash that is put into `income` still pays an action, and selling stops once nothing is unpaid.

## What it hides

`DividendAmountsTest` runs real ledgers in virtual time, with no delay on the links. `SaleLinker` is the attacker. It samples the ways to share the sales among the holders, by the true likelihood of the gaps, the order, the spread of sizes and the rate of 37 cents. Its best answer was at least as likely as the truth in 70 of the 83 payments with several holders. So a better search would gain little.

Each row has 60 holders. The old rule's column comes from applying that rule to the same proceeds, and pairing lots with rests by the rate.

| Holders under the custodian | Exact, old rule | Exact, in pieces | Median error | For the largest | With no sales seen | The last sale, at worst |
|---|---|---|---|---|---|---|
| 1 | 60 | 60 | 0% | 0% | 0% | 10 s |
| 2 | 60 | 0 | 13% | 6% | 16% | 12 s |
| 2, in round hundreds | 60 | 24 | 6% | 3% | 18% | 9 s |
| 4 | 60 | 0 | 21% | 5% | 46% | 10 s |
| 15 | 60 | 0 | 17% | 7% | 39% | 14 s |
| 15, in round hundreds | 60 | 1 | 26% | 5% | 39% | 9 s |

The rows of 15 have only four payments each, so their medians are rough. The errors are by rank, which flatters the attacker: it never learns whose a holding is.

## What remains

- The count of large pieces gives the sizes roughly. Capping a piece would hide the largest holder's size, but the length of its selling would then show it.
- A root knows the sum for each of its own children, whatever is done here. A bank sees its client's sum.
- Roots that compare notes can split the sales by custodian and bank. The reference network has 1,000 such pairs for 600 institutions, so most are then alone.
- Not measured: several payments on unchanged holdings, and linking a ledger's trades by its clock's error or its link's delay.
- A paying ledger that runs short has now paid many holders in part, and perhaps none in full.

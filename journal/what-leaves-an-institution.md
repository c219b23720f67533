# What leaves an institution

## Why `PrivacyTest` missed the leaks

It demands equal bytes for four splits. But all four are accounts of one ledger, used by one client, with every trade funded.

| Leak | What the test never varied |
|---|---|
| [A burst of boxes for each fund](bugs/custodian-sorts-trades-by-fund.md), and [a trade between funds](bugs/funds-trade-shows-outside.md) | It had no fund. A fund has its own keys, so equal bytes cannot be demanded of one |
| [A desk never bid](bugs/bank-sorts-purchases-by-desk.md) | Its desks never instructed. The choice was also made in the server, which the simulator replaces |
| Short told from held, and the count of a block's accounts | Every trade by name was funded, released and exact |

`OnePartyTest` now makes 75 trades as a house, and again in four mixes of desks, funds, a fund's fund and blocks. They go by ticket, by common id and by notes, on both sides, first, second, held and short.
After each, it compares how many messages of each type and terms crossed each outside link, and the custodian's and the bank's memory and health.

Two of its traders share a counterparty. It also compares doors, a rebuild of the depository, a trade by name inside, and a held side with a short one.
It was seen to fail without trunks, without the refusal of a sibling's name, with the race of 250 ms back, with desks that never bid, and with a hold that ends a guess. It leaves out moments, addresses and the pause. It does not run the server, so `ByNameTest` checks a desk's bid.

`PrivacyTest` itself now also demands equal bytes of a held side, a short one and a block with one short account, while they wait. They go by ticket, by common id and by notes.

## Every field

This is from reading the code. "Open" marks what can still depend on the split.

| Message | Field | Why it does not show the split |
|---|---|---|
| EXPECT, LOCK, CLAIM, WITHDRAW, DECLINE | Hash, secret | Made under a key that no hop has. A decoy's hash is keyed too |
| | Terms | The sum that the two parties agreed. An internal scope never goes above the institution |
| | Tag | Fresh for each purchase, whoever sends it. **Open:** a ledger leaves it out behind a line for funds, or while its guesses fail, and each fund judges that alone |
| | Cut-off | Taken from the root's message, or from the payer's clock. A bid's and a payment's are rounded to a second. **Open:** a fund whose clock is far off can still show |
| | Proof | A MAC under the pair's key, or noise |
| | A seller's tag | A MAC under the pair's key, or the bid's noise. All of an institution's ledgers send one once any of them has a card |
| | Via | An institution gives none |
| BOX, SHUT | A box's address | Random, and opened by the top ledger for [a trunk](one-trunk.md). Its age shows only a pair of institutions |
| | A door's address | From the two institutions' keys. It opens when the first of their ledgers adds a card |
| NOTE | Address | The receiver's box or door, as above |
| | Envelope | Sealed, and of one size |
| Inside a note | Level, epochs, counts, backlog, boxes | They are the trunk's, and count all its pairs together |
| | A parcel's kind, pair and tag | Only the other institution sees them. A fund's card has already shown the fund to it. **Open:** a rebuilt ledger sends one call for each card |
| | An offer, and the answers to it | The trade's summed terms, with no account, reference or reason |
| PING | Lag | Measured on this link only. Only a fund asks onward |
| SPEAKS | Levels | The institution's own release. It is sent once a door is open, which the custodian has seen |
| INSTITUTION, JOIN, PARCEL, CARRIED, BORROW, LENT, RETURNED, KNOCK, INSIDE | | They never leave |
| RESUMED, ECHO | Asset | They follow the institution's own rebuild, or its parent's restated debit |
| SEEK, and testimony | Hash, leg | **Open:** [a parent that is rebuilt with it](bugs/rebuilt-together.md) |
| Frames of a link | Positions, nonces, times | The link's own. **Open:** a SYNC shows that somebody below [is reading](bugs/side-channels.md) |
| | A referee's tag | Random. **Open:** it changes when a fund is admitted |

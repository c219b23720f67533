# A rebuilt cash root booked a trade that it already had

## Found by

The simulator: `./tidewater simulate --seeds 173 --aim lost-dividends,wide-loss`, at `67789cef0`. It was one seed of 290. Selling vouchers in pieces had put more trades at the moment of the loss. Dividends play no other part.

## How it showed

The cash root's statement for a bank had both legs of one trade twice, so the bank failed its audit. Both parties were under that bank, so no balance was wrong.

## Cause

The cash root, the depository and the bank were rebuilt together, and only the cash root's books had the trade. The depository saw the seller's open lock, and asked for the outcome. The bank passed on its child's posting with no seal.
The cash root takes a payer's word for a trade that the depository still has open. It took that to mean that it had lost the decision, and did not ask its own books, as it does for a transfer.

## Fix

A payer's word now counts only for an attempt that the old books have not ended, whatever its kind.

## Test

`RebuildUnevenBackupsTest.theCashRootDoesNotBookItAgainOnThePayersWord`.

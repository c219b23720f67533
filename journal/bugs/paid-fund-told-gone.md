# A fund that has paid is told that no shares will come

## Found by

`simulate --seeds 111588` at `082a8bc2`, in the part with lost books. It was the only one of its kind in 12,600 seeds.

## How it showed

A fund had booked the cash leg of two purchases. Before the shares reached it, eight ledgers went back to backups: its institution, that one's custodian, both roots, a seller and three others. The fund lost nothing.
The rebuilt cash root sent the depository `DECIDED` for both trades. 0.4 s later the rebuilt institution sent the fund `GONE` for their shares. Both purchases ended `irregular`, and the fund raised `LEGS_DIFFER`.

The run stops at that alarm, so it does not show whether the shares could still have been placed.

## Cause

The cash root holds the trade for an operator's word, and does not tell the depository that it is undecided. The times are from the seed's trace.
It shows no testimony and no rulings, so those are read from the code.

1. 24.5 s: both legs settle. Only the fund remembers, and it has heard only of the cash. It never got `LOCKED` for the shares, so it still has a bare EXPECT.
2. 32.8 s: the cash root is rebuilt. The payment comes up with no seal of the root's, so it awaits a ruling. `Restatement.tellDepository` counts only open records as undecided,
   and the depository names no EXPECT as undecided. Six other trades get `HOLD`, and these two do not.
3. 33.0 s: the depository is rebuilt. `Inference.isInDoubt` finds no doubt, so it drops the EXPECT.
4. 39.8 s: the trade is ruled settled. `DECIDED` finds no record at the depository.
5. 40.2 s: the custodian and the institution are rebuilt with no word of the shares, and `Restatement.refund` sends `GONE`.

## Fix

See [paid-fund-gets-no-shares](paid-fund-gets-no-shares.md), which is the same bug on real processes.

# A fund that has paid is told that no shares will come

## Found by

`simulate --seeds 111588` at `082a8bc2`, in the part with lost books. It was the only one of its kind in 12,600 seeds.

## How it showed

A fund had booked the cash leg of two purchases. Before the shares reached it, eight ledgers went back to backups: its institution, that one's custodian, both roots, a seller and three others. The fund lost nothing.
The rebuilt cash root sent the depository `DECIDED` for both trades. 0.4 s later the rebuilt institution sent the fund `GONE` for their shares. Both purchases ended `irregular`, and the fund raised `LEGS_DIFFER`.

The run stops at that alarm, so it does not show whether the shares could still have been placed.

## Cause

Open. Our reading is that no ledger in the securities tree knew the leg, so nothing held the fund's EXPECT, and `Restatement.refund` ended it while the depository still waited for the seller to seek its leg.

## Test

There is none. A built scenario with the same losses passed. In the seed the cash root was also cut off one way for 15 s, and had excused a bank.

# Three seeds that failed after a loss

Of seeds 9800001 to 9802000, three failed at `0551c0a7`. Each was a fault of the product, and two of them moved one leg of a trade. The oracle was right each time.
The stage of lost books prints no messages, so they were traced by printing every frame on a wire.

## 9801113: a fund gave its shares and got no cash

Two banks in a row and the institution were lost, and the fund was cut off and excused. The lower bank was rebuilt without the fund's word, so the cash went to its suspense.
The fund then answered, while its institution still waited for its other parent. The institution took that word as timely, found no cash for the open lock, and refunded it.

A late child's records are sought above before they end. But a child counted as late only if a root was lost, or the ledger was a fund. It now counts as late whenever any parent has asked for testimony and the ledger had stopped waiting for it.

`RebuildLateChildTest.aFundThatIsHeardJustBeforeItsInstitutionEndsItsRebuildGetsBothLegs`.

## 9800817: old books refunded a lock that had settled

The oracle saw only a custodian with a new epoch. The cause was worse.

Its parent passed a seller's LOCK up, the trade settled, and the parent's machines went back to before the LOCK. No acknowledgement had reached the child, which sent the LOCK again.
The old books were waiting for their own parent, so they took no new work, and answered REFUNDED. The seller had its cash and its shares. When the parent was rebuilt, the child had no record left for the debit, and had to be rebuilt too.

| Option | Verdict |
|---|---|
| Record the LOCK, and let the parent end it | Old books may lack the credit that funded it |
| Take nothing from children while a parent is unheard | Claims to the other parent would stop, and every child's new lock would stay until the parent is back |
| **Hold back the refusal** | Chosen. It is sent once the parent shows that nothing is lost, and is dropped by a rebuild, which ends the record itself |

`OwedRefusals` holds them. A lock whose cut-off is later than any that lost books could have seen is refused at once, so only the locks of the first few seconds wait for the parent. To the model this is a message that is slow.

`OldBooksRefusalsTest`.

## 9800273: a custodian refunded every lock of a child, for good

A rebuilt custodian sought a debit for a late child, and its parent handed it down. The child had said that it awaited that leg, so it was booked at once. It was then noted all the same as a debit in suspense that a rebuilt child may owe.
Such a note ends when its leg leaves suspense, which this leg never entered. So the custodian refused that asset's locks from every rebuilt child.

The note is now dropped if the leg is not in suspense. Books that already have such a note keep it.

`RebuildLateChildTest.aDebitThatGoesStraightToALateChildBarsNoLaterLock`.

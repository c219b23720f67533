# A line that was a little too slow stopped all settlement

## Found by

A check of the core.

## How it showed

A seller's line to its bank carried 4 Mbit/s, about 4,500 trades a second, and was offered 5,000 for 20 s. Settlement stopped for 10 to 50 s, and 2,000 to 25,059 accepted, funded trades expired in each of three runs. The line carried 665 to 963 bytes a trade, against the usual 110.

## Cause

Three places took slowness for loss.

- A late acknowledgement brings a question, which queues behind the data. Each answer, and each question of the neighbour's, set the sender back to what the neighbour held then. All that was still on its way was sent again, which brought more questions.
- A question unanswered for 150 ms began a search for a detour. Its probes overtook the queue, and each change of path sent the queue again.
- Only a whole packet, of up to 1 MiB, brought a receipt. So a connection that was busy with one was closed.

## Fix

A question bears a mark, which its answer repeats: how far the asker had sent, plus how far it has ever been set back. The sender goes back only if the neighbour lacks something before that mark, and the second term spoils the marks of questions that were asked before the last resend. A new leader's first word, and a report of a gap, still bring a resend at once.

An acknowledgement or a new message counts as proof that the path works. Packets on a link are closed at 8 KiB, so that this proof keeps coming, and part of a frame brings a receipt.

The same case then settled all 100,000 trades, at 107 bytes each, with no connection closed. At 2 Mbit/s it accepted 49,837, refused the rest with 429, and settled all that it accepted (one run each).

A window that follows the line's rate was considered and not built. It would also throttle a neighbour that is slow to commit, which does best with large entries.

## Test

`NarrowLinkTest`, in both directions. Its line carried over 1,000 copies of 122 messages before the fix, and 177 of 150 after it. `OutgoingTest`, and `PeerNetworkTest.aLongPacketThatIsStillArrivingBringsReceipts`.

## Cost

`Resume` is 8 bytes longer, and a burst takes one write for each 8 to 16 KiB. A line that shows no progress for 300 ms can still be taken for cut, and each change of path then copies what is queued once. `NarrowLinkTest.itCarriesNone` shows that, and is expected to fail.

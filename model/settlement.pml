/*
 * One hash lock H on its way through both trees: the protocol of docs/internals/protocol.md.
 *
 * Each d_step is one log entry at one ledger. Links are FIFO with any delay, so a crash, a pause
 * and a partition are all a ledger that takes no step for a while. All records are for the same
 * H, so messages leave it out. Run ./check; docs/internals/model.md explains the results.
 */
#include "settings.pml"
#include "rules.pml"
#include "faults.pml"
#include "network.pml"
#include "reads.pml"
#include "party.pml"
#if TRANSFER == NO
#include "trade.pml"
#else
#include "transfer.pml"
#endif
#include "relay.pml"
#include "root.pml"
#include "cheater.pml"
#include "promises.pml"

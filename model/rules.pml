/* The clauses that a search can remove, one at a time, with -DWITHOUT=NAME. */

#define CLAIM_BEFORE_CUTOFF      11 /* rule 1 */
#define REFUND_ON_WATERMARK      12
#define WATERMARK_IN_ORDER       13
#define UNWANTED_FOLLOWS         21 /* rule 2 */
#define ONLY_UNWANTED_CLEARS     22
#define READY_BINDS              31 /* rule 3 */
#define FRESH_CUTOFF             32
#define SELLER_WITHDRAWS         33
#define ONE_ATTEMPT_AT_C         34
#define LOCK_AFTER_READY         41 /* rule 4 */
#define CASH_AFTER_LOCKED        42
#define CLAIM_WITH_LIVE_LOCK     43
#define MATCH_TERMS              51 /* rule 5 */
#define REFUND_UNMATCHED         52
#define MATCH_CONSUMES           53
#define NAME_DIRECTION           61 /* rule 6 */
#define FIRST_RECORD_WINS        62
#define OWNER_ONLY               63
#define SECRET_STAYS_WITH_LOCK   64
#define PARENT_ENDS_LOCK         71 /* rule 7 */
#define PARENT_ENDS_EXPECT       72
#define ONLY_RECEIVER_DECLINES   81 /* rule 8 */
#define NO_DECLINE_WHILE_LOCKED  82
#define ONE_LIVE_ATTEMPT         91 /* rule 9 */
#define NONE_AFTER_SETTLEMENT    92
#define REMEMBER_MATCHED        101 /* rule 10 */
#define REFUSE_PAST_CUTOFF      102
#define SYNC_WHEN_OPEN          111 /* rule 11 */
#define SYNC_REACHES_C          112
#define SYNC_IS_FRESH           113
#define SYNC_ON_EXPECT          114
#define WAIT_FOR_MATCHED        131 /* rule 13 */
#define SAME_CUTOFF             132
#define SAME_TAG                141 /* rule 14 */
#define TAG_STAYS_UP            142
#define FRESH_TAG               143
#define ONLY_THE_BID_PAYS       171 /* rule 17; substitute.pml has the rest */
#define NO_BID_WHILE_BOUND      151 /* rule 15 */
#define BID_USES_CUTOFF         152
#define NO_DECLINE_WHILE_BIDDING 161 /* rule 16 */
#define NO_DECLINE_ONCE_PAID    162
#define NO_HOP_REFUSES_LOCKED   163
#define DECLINE_AFTER_CLAIM     164

#ifndef WITHOUT
#define WITHOUT 0
#endif

#define rule(clause)    (WITHOUT != clause)
#define without(clause) (WITHOUT == clause)

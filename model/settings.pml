/* What a search covers. Override any setting with -DNAME=value. */

#define NO         0
#define SECURITIES 1
#define CASH       2

/* Sets of ledgers, as sums of these. */
#define S 2  /* the seller, or the payer of a one-leg transfer */
#define B 4  /* the buyer, or the receiver */
#define X 32 /* the cheater */

/* Who takes part. B+X is a cheating seller, S+X a cheating buyer, S+B+X a third party. */
#ifndef CAST
#define CAST S+B
#endif

/* Who is a child of the custodian, and of the bank. The rest are children of the roots. */
#ifndef CUSTODIAN
#define CUSTODIAN 0
#endif
#ifndef BANK
#define BANK 0
#endif

/* The cut-offs are 1..CUTOFFS (three at most), and the last is also the deadline. */
#ifndef CUTOFFS
#define CUTOFFS 2
#endif

/*
 * Each cut-off ends a business day. The roots may then end any EXPECT, and the parties go on under the
 * same hash, each whenever it gets there. A late CLAIM has shown the secret by then.
 */
#ifndef DAYS
#define DAYS 0
#endif

/* A one-leg transfer in this tree, in place of a trade. */
#ifndef TRANSFER
#define TRANSFER NO
#endif

/* How many bids an honest buyer may make, each under a new tag (two at most). With 0 nobody bids. */
#ifndef BIDS
#define BIDS 0
#endif

/* The cheater knows the secret. */
#ifndef LEAKED
#define LEAKED (TRANSFER == NO)
#endif

/* The cheater also tries other amounts and the other kind. */
#ifndef WRONG_TERMS
#define WRONG_TERMS 0
#endif

/*
 * C opens attempts without waiting for WANTED. That allows every run that WANTED allows, and more,
 * in far fewer states. It is the default with a cheater, who can raise WANTED at will anyway.
 */
#ifndef SKIP_WANTED
#define SKIP_WANTED (((CAST) & X) != 0)
#endif

/* Some ledger is read after a settlement is acknowledged. */
#ifndef READS
#define READS 0
#endif

/* A party is told "settled" on its first leg, and not once both are booked. */
#ifndef EARLY_ANSWER
#define EARLY_ANSWER 0
#endif

/* C waits for the last cut-off to pass before it opens another attempt. */
#ifndef SLOW_RETRY
#define SLOW_RETRY 0
#endif

/* The clock stands still and nobody cancels, so the trade must settle or use up every cut-off. */
#ifndef PROMPT
#define PROMPT 0
#endif

/* Look for endless runs, in place of bad states. */
#ifndef LIVELOCK
#define LIVELOCK 0
#endif

/* Whoever could send for ever waits while this many messages are queued ahead of it. */
#ifndef BACKLOG
#define BACKLOG 2
#endif

/* What a search can find. Spin quotes the assertion that failed, so each fault is a variable. */

hidden byte half_done, paid_twice, moved_after_expiry, stale_read, record_left, stalled,
            overdrawn, unknown_record, link_full, forgotten, two_histories, wrong_party,
            wrong_cash, cancelled_alone, false_match, false_allegement, views_differ, out_of_order,
            other_rules;

#define require(condition, fault) fault = !(condition); assert(!fault)

/* With a rule removed this is only a symptom, and the search goes on to find the harm. */
#define requireRecord(record) require(record || WITHOUT, unknown_record)

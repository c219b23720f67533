package org.tidewater.api.json;

import java.util.List;

/**
 * Pages of balances at several levels, all from one snapshot.
 *
 * @param pages that of the account asked for, and then one for each open group, in the order asked
 */
public record BalanceTree(List<BalancePage> pages) {}

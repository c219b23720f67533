package org.tidewater.ledger.view;

import java.util.function.LongUnaryOperator;
import org.tidewater.ledger.tape.Extent;

/**
 * What is becoming of a ledger's oldest postings.
 *
 * @param shipped the kept pages that are in the object store
 * @param tags gives such a page's, until the ledger next changes
 * @param expiring whether the first will soon be dropped under the present keeping time
 */
public record OldPostings(Extent shipped, LongUnaryOperator tags, boolean expiring) {}

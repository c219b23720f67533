/** The replicated half of each link: its outbox and its positions. */
@NullMarked
package org.tidewater.ledger.link;

import org.jspecify.annotations.NullMarked;

/**
 * One hop of the path that notes take: which child each open box belongs to, and how the room is
 * shared.
 */
@NullMarked
package org.tidewater.ledger.mail;

import org.jspecify.annotations.NullMarked;

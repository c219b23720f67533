/** One process's memory: what each ledger may take, and what is leased from the rest. */
@NullMarked
package org.tidewater.server.memory;

import org.jspecify.annotations.NullMarked;

/** What every user of a whole network needs: a client of each ledger, and progress reports. */
@NullMarked
package org.tidewater.network.client;

import org.jspecify.annotations.NullMarked;

/** What every user of a whole network needs: a client of each ledger, and progress reports. */
@NullMarked
package org.tidewater.harness.drive;

import org.jspecify.annotations.NullMarked;

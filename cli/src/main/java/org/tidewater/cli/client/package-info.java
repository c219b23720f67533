/** The commands that call one ledger's API. */
@NullMarked
package org.tidewater.cli.client;

import org.jspecify.annotations.NullMarked;

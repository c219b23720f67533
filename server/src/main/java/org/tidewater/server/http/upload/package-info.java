/** Takes a file of instructions, and puts its rows to the ledger. */
@NullMarked
package org.tidewater.server.http.upload;

import org.jspecify.annotations.NullMarked;

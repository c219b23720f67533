/** The endpoints by which a desk controls its instructions, and an operator its ledger. */
@NullMarked
package org.tidewater.server.http.control;

import org.jspecify.annotations.NullMarked;

/**
 * The compact form of instructions, receipts and outcomes: a line each, with tabs between cells.
 */
@NullMarked
package org.tidewater.api.rows;

import org.jspecify.annotations.NullMarked;

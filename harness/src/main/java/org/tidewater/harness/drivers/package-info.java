/**
 * One replay from several machines. Each driver speaks for the parties at some of the ledgers, and
 * the machine that leads them passes on tickets and keeps the only clock and the only record.
 */
@NullMarked
package org.tidewater.harness.drivers;

import org.jspecify.annotations.NullMarked;

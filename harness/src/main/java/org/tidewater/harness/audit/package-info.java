/**
 * Judges a replay: its answers, its fresh reads and the books, and its count against an ideal
 * settler's.
 */
@NullMarked
package org.tidewater.harness.audit;

import org.jspecify.annotations.NullMarked;

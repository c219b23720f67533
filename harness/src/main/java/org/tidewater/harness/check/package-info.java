/**
 * Judges a recorded history against each promise. It knows the API's documents and nothing of how a
 * ledger works.
 */
@NullMarked
package org.tidewater.harness.check;

import org.jspecify.annotations.NullMarked;

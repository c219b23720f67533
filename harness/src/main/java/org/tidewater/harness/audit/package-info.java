/** Judges a finished replay: reads the books, checks them, and works out its figures. */
@NullMarked
package org.tidewater.harness.audit;

import org.jspecify.annotations.NullMarked;

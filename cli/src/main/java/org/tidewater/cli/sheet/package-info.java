/**
 * Instruction files as people and spreadsheets save them. What could mean two things is refused.
 */
@NullMarked
package org.tidewater.cli.sheet;

import org.jspecify.annotations.NullMarked;

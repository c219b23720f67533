/** The timing-leak scenario: outsiders try to tell which credit funded a short trade. */
@NullMarked
package org.tidewater.rigs.scenario.timing;

import org.jspecify.annotations.NullMarked;

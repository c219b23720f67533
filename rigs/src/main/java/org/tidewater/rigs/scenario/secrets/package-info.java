/** The lost-secrets scenario: each hop of a six-deep route crashes just after learning a secret. */
@NullMarked
package org.tidewater.rigs.scenario.secrets;

import org.jspecify.annotations.NullMarked;

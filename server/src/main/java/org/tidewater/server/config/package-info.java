/** A process's configuration file, which names nobody but its ledgers' neighbours. */
@NullMarked
package org.tidewater.server.config;

import org.jspecify.annotations.NullMarked;

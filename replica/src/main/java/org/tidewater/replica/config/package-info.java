/** What a host is told: its replicas, where their peers and neighbours are, and its limits. */
@NullMarked
package org.tidewater.replica.config;

import org.jspecify.annotations.NullMarked;

/** The demo: a short story on a real network, checked as it is told. */
@NullMarked
package org.tidewater.cli.demo;

import org.jspecify.annotations.NullMarked;

/**
 * The API's JSON documents. A request holds its values as text, just as they were sent, so that the
 * server can refuse each by name.
 */
@NullMarked
package org.tidewater.api.json;

import org.jspecify.annotations.NullMarked;

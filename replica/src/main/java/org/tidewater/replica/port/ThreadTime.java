package org.tidewater.replica.port;

/**
 * What a host's thread has had of a processor since its start, as of {@code atMillis}.
 *
 * @param deniedMicros the time in which it could have run, and waited for a processor or lost it to
 *     other tenants
 */
public record ThreadTime(long atMillis, long ranMicros, long deniedMicros) {
  public static final ThreadTime NONE = new ThreadTime(0, 0, 0);
}

package org.tidewater.replica.port;

/** Names a host to the {@link Network}. The name is never sent in a packet or stored. */
public record HostId(String value) {
  @Override
  public String toString() {
    return value;
  }
}

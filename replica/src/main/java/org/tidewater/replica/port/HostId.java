package org.tidewater.replica.port;

/** Names a host to the {@link Network}. No packet is addressed by it. */
public record HostId(String value) {
  @Override
  public String toString() {
    return value;
  }

  /** Each packet looks a host up, and a record's own methods are slow under the quick compiler. */
  @Override
  public boolean equals(Object other) {
    return other instanceof HostId that && value.equals(that.value);
  }

  @Override
  public int hashCode() {
    return value.hashCode();
  }
}

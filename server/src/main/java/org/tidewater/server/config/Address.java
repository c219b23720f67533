package org.tidewater.server.config;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.net.URI;

/** A host name or IP address, and a port. An IPv6 address is written in brackets. */
public record Address(String host, int port) {
  public Address {
    if (port < 1 || port > 65_535) {
      throw new IllegalArgumentException("a port is from 1 to 65535, not " + port);
    }
  }

  public static Address loopback(int port) {
    return new Address("127.0.0.1", port);
  }

  public static Address parse(String text) {
    String rule = "an address is HOST:PORT, not '" + text + "'";
    URI uri;
    try {
      uri = URI.create("//" + text);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(rule, e);
    }
    if (!text.equals(uri.getHost() + ":" + uri.getPort())) {
      throw new IllegalArgumentException(rule);
    }
    return new Address(uri.getHost(), uri.getPort());
  }

  /** Looks the name up, which may block. */
  public InetSocketAddress resolve() {
    return new InetSocketAddress(host, port);
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }

  /** Whether a process on this machine could listen there. It may block, to look the name up. */
  public boolean isOfThisMachine() throws SocketException {
    InetAddress found = resolve().getAddress();
    return found != null
        && (found.isLoopbackAddress() || NetworkInterface.getByInetAddress(found) != null);
  }
}

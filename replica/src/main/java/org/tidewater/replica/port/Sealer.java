package org.tidewater.replica.port;

import java.util.Optional;

/** Authenticated encryption under one ledger's key, which its keeper never has. Any thread. */
public interface Sealer {
  /** {@code context} is not in the result, but the same is needed to open it. */
  byte[] seal(byte[] context, byte[] plain);

  /** Empty if the key or the context is another, or the bytes are damaged. */
  Optional<byte[]> open(byte[] context, byte[] sealed);

  /** Always the same for that input and key, and random to anybody without the key. */
  long mask(long input);
}

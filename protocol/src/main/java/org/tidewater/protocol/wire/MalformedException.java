package org.tidewater.protocol.wire;

/** Bytes that are not a valid encoding. Decoders throw nothing else, whatever they are given. */
public final class MalformedException extends RuntimeException {
  public MalformedException(String message) {
    super(message);
  }

  public MalformedException(IllegalArgumentException cause) {
    super(cause.getMessage(), cause);
  }
}

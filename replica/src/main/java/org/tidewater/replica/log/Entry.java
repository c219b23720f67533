package org.tidewater.replica.log;

/** One log entry. Its body is an {@link EntryBody}, and nobody changes it. */
@SuppressWarnings("ArrayRecordComponent")
public record Entry(int term, long index, byte[] body) {
  public Position position() {
    return new Position(term, index);
  }
}

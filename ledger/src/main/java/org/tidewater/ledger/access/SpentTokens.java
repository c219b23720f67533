package org.tidewater.ledger.access;

import java.util.Arrays;
import org.tidewater.ledger.command.Grant;
import org.tidewater.ledger.table.Damage;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** The marks of revoked tokens whose credentials are no longer listed. None is ever forgotten. */
final class SpentTokens {
  private static final int LIMIT = 1_000_000;

  /** In rising order. */
  private long[] marks = {};

  /** Only entries search the marks, so this is verified only as they are written out. */
  private long sum;

  boolean contains(Grant grant) {
    return Arrays.binarySearch(marks, grant.tokenMark()) >= 0;
  }

  boolean isFull() {
    return marks.length >= LIMIT;
  }

  void add(Grant grant) {
    int place = -Arrays.binarySearch(marks, grant.tokenMark()) - 1;
    if (place >= 0) {
      marks = Arrays.copyOf(marks, marks.length + 1);
      System.arraycopy(marks, place, marks, place + 1, marks.length - place - 1);
      marks[place] = grant.tokenMark();
      sum += grant.tokenMark();
    }
  }

  void write(ByteWriter out) {
    Damage.check(Arrays.stream(marks).sum() == sum, "the list of spent tokens");
    out.writeInt(marks.length);
    Arrays.stream(marks).forEach(out::writeLong);
  }

  void restore(ByteReader in) {
    marks = new long[in.readCount()];
    Arrays.setAll(marks, _ -> in.readLong());
    sum = Arrays.stream(marks).sum();
  }
}

package org.tidewater.ledger.command;

import org.jspecify.annotations.Nullable;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Names;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** An account, such as {@code growth-fund/emea-desk}, or {@code @child} for a child's omnibus. */
public record AccountPath(String value) implements Comparable<AccountPath> {
  public static final int MAX_SEGMENTS = 5;
  private static final int MAX_SEGMENT_LENGTH = 64;
  private static final String OMNIBUS = "@";

  public AccountPath {
    if (!isValid(value)) {
      throw new IllegalArgumentException(
          "an account is 1 to "
              + MAX_SEGMENTS
              + " segments joined by '/', each "
              + Names.rule(MAX_SEGMENT_LENGTH));
    }
  }

  private static boolean isValid(String path) {
    if (path.startsWith(OMNIBUS)) {
      return Names.isName(path, OMNIBUS.length(), path.length(), MAX_SEGMENT_LENGTH);
    }
    int start = 0;
    for (int segment = 0; segment < MAX_SEGMENTS; segment++) {
      int slash = path.indexOf('/', start);
      boolean named =
          Names.isName(path, start, slash < 0 ? path.length() : slash, MAX_SEGMENT_LENGTH);
      if (slash < 0 || !named) {
        return named;
      }
      start = slash + 1;
    }
    return false;
  }

  public static AccountPath omnibusOf(LedgerName child) {
    return new AccountPath(OMNIBUS + child.value());
  }

  public boolean isOmnibus() {
    return value.startsWith(OMNIBUS);
  }

  /** The child ledger whose omnibus this is. */
  public LedgerName child() {
    return new LedgerName(value.substring(OMNIBUS.length()));
  }

  /** How many segments this path has. */
  public int depth() {
    int depth = 1;
    for (int slash = value.indexOf('/'); slash >= 0; slash = value.indexOf('/', slash + 1)) {
      depth++;
    }
    return depth;
  }

  /** How many leading segments this path and the other have in common. */
  public int sharedDepth(AccountPath other) {

    int depth = 0;
    int at = 0;
    for (int end = Math.min(value.length(), other.value.length());
        at < end && value.charAt(at) == other.value.charAt(at);
        at++) {
      depth += value.charAt(at) == '/' ? 1 : 0;
    }
    return endsSegment(at) && other.endsSegment(at) ? depth + 1 : depth;
  }

  private boolean endsSegment(int at) {
    return at == value.length() || value.charAt(at) == '/';
  }

  /** Whether the other path is this one or lies under it. */
  public boolean contains(AccountPath other) {
    return other.value.startsWith(value)
        && (other.value.length() == value.length() || other.value.charAt(value.length()) == '/');
  }

  /** The group one level up, or null at the top. */
  public @Nullable AccountPath parent() {
    int slash = value.lastIndexOf('/');
    return slash < 0 ? null : new AccountPath(value.substring(0, slash));
  }

  public void write(ByteWriter out) {
    out.writeString(value);
  }

  public static AccountPath read(ByteReader in) {
    return new AccountPath(in.readString());
  }

  /** Segment by segment, so that a group comes just before all that it contains. */
  @Override
  public int compareTo(AccountPath other) {
    int shared = Math.min(value.length(), other.value.length());
    for (int i = 0; i < shared; i++) {
      char mine = value.charAt(i);
      char theirs = other.value.charAt(i);
      if (mine != theirs) {
        return (mine == '/' ? 0 : mine) - (theirs == '/' ? 0 : theirs);
      }
    }
    return value.length() - other.value.length();
  }

  @Override
  public String toString() {
    return value;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof AccountPath that && value.equals(that.value);
  }

  @Override
  public int hashCode() {
    return value.hashCode();
  }
}

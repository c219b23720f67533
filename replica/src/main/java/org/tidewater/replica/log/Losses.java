package org.tidewater.replica.log;

import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * The losses that starts have found, each with the last term of the log that it was found in.
 * Loading or copying wipes out the signs of a loss, so every replica saves this first, and the next
 * leader answers for it. It only grows, and so may be heard in any order.
 */
public record Losses(Map<Loss, Integer> terms) {
  public static final Losses NONE = new Losses(Map.of());

  public Losses {
    terms = Collections.unmodifiableMap(copyOf(terms));
  }

  private static Map<Loss, Integer> copyOf(Map<Loss, Integer> terms) {
    Map<Loss, Integer> copy = new EnumMap<>(Loss.class);
    copy.putAll(terms);
    return copy;
  }

  public boolean has(Loss loss, int term) {
    return terms.getOrDefault(loss, -1) >= term;
  }

  public Losses with(Loss loss, int term) {
    Map<Loss, Integer> more = copyOf(terms);
    more.merge(loss, term, Math::max);
    return new Losses(more);
  }

  public Losses withThoseOf(Losses peer) {
    Map<Loss, Integer> more = copyOf(peer.terms);
    more.remove(Loss.GIVEN_UP_HERE);
    terms.forEach((loss, term) -> more.merge(loss, term, Math::max));
    return new Losses(more);
  }

  /** Those that a leader of this term came too early to answer for. */
  public Losses since(int term) {
    Map<Loss, Integer> open = copyOf(terms);
    open.values().removeIf(last -> last < term);
    return new Losses(open);
  }

  /** The first term whose leader comes after them all. */
  public int nextTerm() {
    return terms.isEmpty() ? 0 : Collections.max(terms.values()) + 1;
  }

  public void write(ByteWriter out) {
    out.writeList(
        terms.entrySet(), (one, _) -> out.writeEnum(one.getKey()).writeInt(one.getValue()));
  }

  public static Losses read(ByteReader in) {
    Losses losses = NONE;
    for (int left = in.readCount(); left > 0; left--) {
      losses = losses.with(in.readEnum(Loss.values()), in.readInt());
    }
    return losses;
  }
}

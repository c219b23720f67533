package org.tidewater.ledger.link;

import static java.util.Objects.requireNonNull;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Scope;

/**
 * The lag on the links above a sub-fund's own, as far as the ledger that decides an internal trade.
 * A PONG cannot tell that: it speaks of the whole way to the roots.
 */
public final class HouseLag {

  private record Reading(long askedMillis, long heardMillis, int lagMillis) {
    static final Reading NONE = new Reading(0, 0, 0);
  }

  private record Stored(Map<Integer, Reading> byLinks) {}

  private final Context context;
  private final Links links;
  private final IntSupplier ownMillis;
  private final Runnable probeParent;

  /** By how many links above the parent each covers. */
  private final Map<Integer, Reading> readings = new TreeMap<>();

  HouseLag(Context context, Links links, IntSupplier ownMillis, Runnable probeParent) {
    this.context = context;
    this.links = links;
    this.ownMillis = ownMillis;
    this.probeParent = probeParent;
  }

  /** The longest on so many links up from here. */
  public int millis(int stepsUp) {
    Reading above = readings.getOrDefault(stepsUp - 1, Reading.NONE);
    boolean isFresh = context.nowMillis() - above.heardMillis < 2 * context.ladder().hopMillis();
    return Math.max(ownMillis.getAsInt(), isFresh ? above.lagMillis : 0);
  }

  /** No ledger beyond so many links hears of it. */
  public void probe(int stepsUp) {
    probeParent.run();
    Reading last = readings.getOrDefault(stepsUp - 1, Reading.NONE);
    if (stepsUp > 1
        && context.levels().with(parent().neighbour()) >= Message.InHouse.LEVEL
        && !parent().isCongested(context.limits())
        && context.nowMillis() - last.askedMillis >= context.ladder().hopMillis() / 2) {
      readings.put(stepsUp - 1, new Reading(context.nowMillis(), last.heardMillis, last.lagMillis));
      parent().send(new Message.Sound(stepsUp - 1));
    }
  }

  void asked(Link child, Message.Sound sound) {
    if (sound.links() < 1 || sound.links() >= Scope.MAX_STEPS) {
      context.raise(Alarm.NEIGHBOUR_MISBEHAVED);
    } else if (context.config().isFund()) {
      child.send(new Message.Sounded(sound.links(), millis(sound.links())));
      probe(sound.links());
    }
  }

  void heard(Message.Sounded answer) {
    readings.computeIfPresent(
        answer.links(),
        (_, last) -> new Reading(last.askedMillis, context.nowMillis(), answer.lagMillis()));
  }

  private Link parent() {
    return links.get(requireNonNull(requireNonNull(context.config().securities()).parent()));
  }

  Section section() {
    return Section.ofRecord(
        "house-lag",
        Stored.class,
        () -> new Stored(new TreeMap<>(readings)),
        stored -> readings.putAll(stored.byLinks()));
  }
}

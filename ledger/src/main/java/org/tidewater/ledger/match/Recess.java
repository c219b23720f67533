package org.tidewater.ledger.match;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.context.Memory;
import org.tidewater.ledger.section.Section;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.message.MessageCodec;

/**
 * While the books may be old, the venues decide nothing: lost books may have ended the same attempt
 * the other way, and told one side. Their timers stand still, and the messages that would end a
 * record wait here. The relays admit no new record meanwhile, and each has only a few such
 * messages.
 */
public final class Recess {
  private final Context context;
  private final Queue<Message> putOff = new ArrayDeque<>(0);

  public Recess(Context context) {
    this.context = context;
  }

  public boolean isOn() {
    return context.awaitsParent();
  }

  public void putOff(Message message) {
    putOff.add(message);
  }

  /** Whether it is over, and has left messages to take up. */
  public boolean hasEnded() {
    return !putOff.isEmpty() && !isOn();
  }

  /**
   * In order, and each as if it had just come, so that an institution's two venues keep in step.
   */
  public void takeUpAll(Consumer<Message> venues) {
    while (!putOff.isEmpty()) {
      context.runErrands();
      venues.accept(putOff.remove());
    }
  }

  /** For books that have proved to be old. */
  public void forget() {
    putOff.clear();
  }

  public long heapBytes() {
    return (long) Memory.RECORD_BYTES * putOff.size();
  }

  public Section section() {
    return Section.flat(
        "recess",
        out -> out.writeList(putOff, MessageCodec::write),
        in -> putOff.addAll(in.readList(MessageCodec::read)));
  }
}

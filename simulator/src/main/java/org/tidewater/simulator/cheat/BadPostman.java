package org.tidewater.simulator.cheat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.replica.wire.LinkFrame;
import org.tidewater.simulator.Simulation;
import org.tidewater.simulator.fault.FaultKind;
import org.tidewater.simulator.world.Dice;

/**
 * A custodian that swaps notes for forgeries, one for one, and does no other wrong. The ledgers
 * below it keep every promise, except that a match may come too late. It needs machines of its own.
 */
public final class BadPostman {
  private final Simulation simulation;
  private final MailForger forger;
  private boolean isActive;

  public BadPostman(Simulation simulation, LedgerName custodian, Dice dice) {
    this.simulation = simulation;
    this.forger = new MailForger(dice);
    simulation.oracle().trust().distrustMail();
    LedgerConfig config = simulation.cluster().layout().config(custodian);
    for (LedgerName neighbour : config.neighbours()) {

      Map<Long, Message> sent = new HashMap<>();
      Interception.place(simulation.cluster(), custodian, neighbour, frame -> alter(frame, sent));
    }
  }

  public void tamperFor(int millis) {
    isActive = true;
    simulation.after(millis, () -> isActive = false);
  }

  /** A position that is sent again must hold the same. */
  private LinkFrame alter(LinkFrame frame, Map<Long, Message> sent) {
    if (!(frame
        instanceof LinkFrame.Messages(long acknowledged, long first, List<Message> honest))) {
      return frame;
    }
    List<Message> altered = new ArrayList<>();
    for (Message message : honest) {
      altered.add(
          message instanceof Message.Mail mail
              ? sent.computeIfAbsent(first + altered.size(), _ -> alter(mail))
              : message);
    }
    return new LinkFrame.Messages(acknowledged, first, altered);
  }

  private Message alter(Message.Mail honest) {
    Message forged = isActive ? forger.inPlaceOf(honest) : honest;

    if (!forged.equals(honest)) {
      simulation.faults().count(FaultKind.FORGED_NOTE);
      simulation.world().trace().note(() -> "the postman ALTERS " + honest);
    }
    return forged;
  }
}

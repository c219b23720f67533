package org.tidewater.simulator.cheat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.tidewater.protocol.message.Message;
import org.tidewater.replica.wire.LinkFrame;

/**
 * Sits in one link of a cheater. The cheater's real replicas write an honest stream of messages;
 * the neighbour is sent a forged one, and positions are translated both ways.
 */
final class ForgedLink {

  private final Function<Message, List<Message>> rewrite;
  private final List<Message> forged = new ArrayList<>();

  /** For each honest position, from 0, how long the forged stream was just after it. */
  private final List<Integer> forgedEnds = new ArrayList<>(List.of(0));

  private int forgedAcknowledged;

  /** It must be in place before the link's first message. */
  ForgedLink(Function<Message, List<Message>> rewrite) {

    this.rewrite = rewrite;
  }

  /** Adds a message that the honest ledger never sent, and gives the frame that carries it. */
  LinkFrame insert(Message message) {
    forged.add(message);
    return messagesAfter(forgedAcknowledged, 0);
  }

  /** From the cheater to its neighbour. */
  LinkFrame outward(LinkFrame frame) {
    return switch (frame) {
      // An earlier frame was lost on a detour, and will be sent again.
      case LinkFrame.Messages m when m.firstPosition() > forgedEnds.size() ->
          messagesAfter(forged.size(), m.acknowledged());
      case LinkFrame.Messages(long acknowledged, long first, List<Message> messages) -> {
        for (int i = (int) (forgedEnds.size() - first); i < messages.size(); i++) {
          forged.addAll(rewrite.apply(messages.get(i)));
          forgedEnds.add(forged.size());
        }
        yield messagesAfter(forgedEnds.get((int) first - 1), acknowledged);
      }
      case LinkFrame.Synced(long nonce, long position) ->
          new LinkFrame.Synced(
              nonce, forgedEnds.get((int) Math.min(position, forgedEnds.size() - 1)));
      case LinkFrame.Positions(long nonce, long held, _, boolean witness) ->
          new LinkFrame.Positions(nonce, held, forgedAcknowledged, witness);
      case LinkFrame.Resume _,
          LinkFrame.Sync _,
          LinkFrame.Probe _,
          LinkFrame.Enquiry _,
          LinkFrame.Swap _,
          LinkFrame.Swapped _,
          LinkFrame.Place _,
          LinkFrame.Placed _,
          LinkFrame.Testify _,
          LinkFrame.Testified _,
          LinkFrame.TimeQuery _,
          LinkFrame.Time _ ->
          frame;
    };
  }

  /** From the neighbour to the cheater. */
  LinkFrame inward(LinkFrame frame) {
    return switch (frame) {
      case LinkFrame.Messages(long acknowledged, long first, List<Message> messages) ->
          new LinkFrame.Messages(acknowledge(acknowledged), first, messages);
      case LinkFrame.Resume(long acknowledged, long held, boolean wantsReply, long mark) ->
          new LinkFrame.Resume(acknowledge(acknowledged), honestPosition(held), wantsReply, mark);
      case LinkFrame.Positions(long nonce, long held, long acknowledged, boolean witness) ->
          new LinkFrame.Positions(nonce, honestPosition(held), acknowledged, witness);
      case LinkFrame.Sync _,
          LinkFrame.Synced _,
          LinkFrame.Probe _,
          LinkFrame.Enquiry _,
          LinkFrame.Swap _,
          LinkFrame.Swapped _,
          LinkFrame.Place _,
          LinkFrame.Placed _,
          LinkFrame.Testify _,
          LinkFrame.Testified _,
          LinkFrame.TimeQuery _,
          LinkFrame.Time _ ->
          frame;
    };
  }

  private LinkFrame messagesAfter(int position, long acknowledged) {
    return new LinkFrame.Messages(
        acknowledged, position + 1L, List.copyOf(forged.subList(position, forged.size())));
  }

  private long acknowledge(long forgedPosition) {
    forgedAcknowledged = Math.clamp(forgedPosition, forgedAcknowledged, forged.size());
    return honestPosition(forgedPosition);
  }

  private long honestPosition(long forgedPosition) {
    int position = forgedEnds.size() - 1;
    while (forgedEnds.get(position) > forgedPosition) {
      position--;
    }
    return position;
  }
}

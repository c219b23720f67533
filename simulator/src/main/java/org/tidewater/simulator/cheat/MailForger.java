package org.tidewater.simulator.cheat;

import java.util.ArrayList;
import java.util.List;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Address;
import org.tidewater.protocol.value.Envelope;
import org.tidewater.simulator.world.Dice;
import org.tidewater.simulator.world.Draw;

/** Drops, repeats, alters and redirects mail, using all that it has carried. */
final class MailForger {
  private final Dice dice;
  private final int boldnessPercent;
  private final List<Message.Note> notes = new ArrayList<>();
  private final List<Address> addresses = new ArrayList<>(List.of(new Address(0)));

  MailForger(Dice dice) {
    this.dice = dice;
    this.boldnessPercent = dice.unless(Draw.BOLD, 25, dice.between(2, 25));
  }

  /** Usually the same. */
  Message inPlaceOf(Message.Mail honest) {
    if (honest instanceof Message.Box box) {
      addresses.add(box.address());
    }
    if (!(honest instanceof Message.Note note)) {
      return honest;
    }
    notes.add(note);
    return dice.percent(boldnessPercent) ? forge(note) : note;
  }

  /** Meddles with boxes too, which may cut the forger's own children off for good. */
  List<Message> brazenlyInPlaceOf(Message.Mail honest) {
    Message first = inPlaceOf(honest);
    if (!(honest instanceof Message.Note note) || !dice.percent(boldnessPercent)) {
      return List.of(first);
    }
    Message second =
        dice.pick(
            List.of(
                note,
                new Message.Reopen(),
                new Message.Box(note.address()),
                new Message.Shut(dice.pick(addresses))));
    return List.of(first, second);
  }

  private Message forge(Message.Note note) {
    return switch (dice.nextInt(6)) {
      case 0 -> notes.getFirst();
      case 1 -> dice.pick(notes);
      case 2 -> new Message.Note(note.address(), dice.pick(notes).envelope());
      case 3 -> new Message.Note(dice.pick(addresses), note.envelope());
      case 4 -> new Message.Note(new Address(dice.nextLong()), note.envelope());
      default -> {
        byte[] sealed = note.envelope().toArray();
        sealed[dice.nextInt(sealed.length)] ^= 1;
        yield new Message.Note(note.address(), new Envelope(sealed));
      }
    };
  }
}

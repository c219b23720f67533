package org.tidewater.ledger.intake;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.archive.Archive;
import org.tidewater.ledger.archive.Subject;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result.Refused;
import org.tidewater.protocol.value.Leg;

/** Gives each account one opening position in an asset. References are a client's, so cannot. */
record Openings(Book book, Archive archive) {
  private record Position(AccountPath account, Leg leg) {
    static @Nullable Position of(Order order) {
      return switch (order) {
        case Order.Move move when move.opening() -> new Position(move.to(), move.leg());
        case Order.Issue issue when issue.opening() -> new Position(issue.account(), issue.leg());
        default -> null;
      };
    }

    Subject subject() {
      return Subject.opening(account, leg.asset());
    }

    String figure() {
      Leg plain = leg.simplified();
      return plain.amount().units() + " " + plain.asset().decimals();
    }
  }

  /** The account must be usable. */
  Optional<Refused> check(Order order) {
    Position position = Position.of(order);
    if (position == null) {
      return Optional.empty();
    }
    String booked = archive.noteOn(position.subject());
    if (position.figure().equals(booked)) {
      return Optional.of(new Refused(Refusal.POSITION_BOOKED, Field.NONE));
    }
    return booked != null || book.get(position.account).balance(position.leg.asset()) > 0
        ? Optional.of(new Refused(Refusal.POSITION_CONFLICT, Field.AMOUNT))
        : Optional.empty();
  }

  void note(Order booked) {
    Position position = Position.of(booked);
    if (position != null) {
      archive.addNote(position.subject(), position.figure());
    }
  }
}

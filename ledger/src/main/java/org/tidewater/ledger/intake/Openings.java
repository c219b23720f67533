package org.tidewater.ledger.intake;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.archive.Archive;
import org.tidewater.ledger.archive.Subject;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.Trails;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result.Refused;
import org.tidewater.ledger.command.Status;
import org.tidewater.protocol.value.Leg;

/** Gives each account one opening position in an asset. References are a client's, so cannot. */
record Openings(Book book, Archive archive) {
  private record Position(AccountPath account, Leg leg) {
    static @Nullable Position of(Order order) {
      return (order instanceof Order.Move move && move.opening())
              || (order instanceof Order.Issue issue && issue.opening())
          ? creditedBy(order)
          : null;
    }

    static @Nullable Position creditedBy(Order order) {
      return switch (order) {
        case Order.Move move -> new Position(move.to(), move.leg());
        case Order.Issue issue -> new Position(issue.account(), issue.leg());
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
  Optional<Refused> check(Command.Instruct request) {
    Position position = Position.of(request.order());
    if (position == null) {
      return Optional.empty();
    }
    String noted = archive.noteOn(position.subject());
    String booked = noted != null ? noted : bookedUnder(request.reference(), position);
    if (position.figure().equals(booked)) {
      return Optional.of(new Refused(Refusal.POSITION_BOOKED, Field.NONE));
    }
    return booked != null || book.get(position.account).balance(position.leg.asset()) > 0
        ? Optional.of(new Refused(Refusal.POSITION_CONFLICT, Field.AMOUNT))
        : Optional.empty();
  }

  /** 0.6.0 kept no note, but the same file gives the same reference to whoever loads it. */
  private @Nullable String bookedUnder(Reference reference, Position position) {
    if (book.get(position.account()).trailEnd(Trails.Kind.OUTCOMES) == 0) {
      return null;
    }
    return archive
        .findAtEveryClient(reference)
        .filter(done -> done.status() == Status.SETTLED)
        .map(done -> Position.creditedBy(done.order()))
        .filter(earlier -> earlier != null && earlier.subject().equals(position.subject()))
        .map(Position::figure)
        .findFirst()
        .orElse(null);
  }

  void note(Order booked) {
    Position position = Position.of(booked);
    if (position != null) {
      archive.addNote(position.subject(), position.figure());
    }
  }
}

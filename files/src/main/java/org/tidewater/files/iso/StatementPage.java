package org.tidewater.files.iso;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.groupingBy;

import java.time.Instant;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionState;
import org.tidewater.api.json.Statement;

/** So many of a statement's movements as are one message. */
public record StatementPage(
    Statement.Heading heading, int number, boolean isLast, List<Booking> bookings) {
  /** {@code cause} is the trade or the transfer that made it, if that is kept and may be seen. */
  public record Booking(Statement.Movement movement, @Nullable InstructionState cause) {
    boolean isDebit() {
      return movement.amount().startsWith("-");
    }

    /** Only for a part of a trade. */
    @Nullable String progress() {
      return movement.settledQuantity() == null
          ? null
          : "PARTS: %s settled, %s remaining"
              .formatted(movement.settledQuantity(), movement.remainingQuantity());
    }

    /** The part that it books, if its cause went in parts. */
    Optional<Instalment> instalment(Market market) {
      return cause == null || cause.parts() == null
          ? Optional.empty()
          : Instalment.allOf(cause, market).stream()
              .filter(part -> part.hash().equals(movement.hash()))
              .findAny();
    }

    String size() {
      return movement.amount().substring(isDebit() ? 1 : 0);
    }

    String reference() {
      return Aliases.reference(requireNonNullElse(movement.reference(), ""));
    }
  }

  /** An account, a group, or the ledger's name for all its accounts. */
  String account() {
    return requireNonNullElse(heading.account(), heading.ledger());
  }

  /** The same for each page, and whenever the same period is asked for. */
  String id() {
    return Aliases.of(
        String.join(
            "\n", heading.ledger(), account(), heading.asset(), heading.from(), heading.to()));
  }

  /** ISO's periods include their ends. */
  void writePeriod(Writer out, String path) {
    out.put(path + "/FrDtTm", requireNonNullElse(heading.from(), Instant.EPOCH));
    out.put(path + "/ToDtTm", Instant.parse(heading.to()).minusMillis(1));
  }

  void writeNumber(Writer out, String path) {
    out.put(path + "/PgNb", number);
    out.put(path + "/LastPgInd", isLast);
  }

  /** By account and then by asset, each in the order of time. */
  Map<String, Map<String, List<Booking>>> byHolding() {
    return bookings.stream()
        .collect(
            groupingBy(
                one -> one.movement().account(),
                TreeMap::new,
                groupingBy(one -> one.movement().asset(), TreeMap::new, Collectors.toList())));
  }

  /** Finds a booking's cause as it is confirmed for that account, and works out each block once. */
  Function<Booking, List<Details>> sharesBy(
      Function<InstructionRequest, @Nullable String> account, Market market) {
    IdentityHashMap<InstructionState, Map<String, List<Details>>> known = new IdentityHashMap<>();
    Function<InstructionState, Map<String, List<Details>>> sharing =
        cause ->
            Sese025.sharesOf(cause, market).stream()
                .map(Sese025.Confirmed::details)
                .collect(
                    groupingBy(one -> requireNonNullElse(account.apply(one.instruction()), "")));
    return booking ->
        booking.cause() == null
            ? List.of()
            : booking.cause().parts() != null
                ? booking.instalment(market).map(Instalment::details).stream().toList()
                : known
                    .computeIfAbsent(booking.cause(), sharing)
                    .getOrDefault(booking.movement().account(), List.of());
  }
}

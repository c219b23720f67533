package org.tidewater.files.iso;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.groupingBy;

import java.time.Instant;
import java.util.List;
import java.util.Map;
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
  /** What a movement's trade or transfer says of it. It keeps no more of a block than that. */
  public static final class Shares {
    public static final Shares NONE = new Shares(List.of());

    private final List<Details> details;

    private Shares(List<Details> details) {
      this.details = details;
    }

    /** Works a block out once, for all its movements in one tree. */
    public static Function<Statement.Movement, Shares> of(
        InstructionState cause, boolean isOfCash, Market market) {
      if (cause.parts() != null) {
        List<Instalment> parts = Instalment.allOf(cause, market);
        return movement ->
            new Shares(
                parts.stream()
                    .filter(part -> part.hash().equals(movement.hash()))
                    .map(Instalment::details)
                    .toList());
      }
      Function<InstructionRequest, @Nullable String> account =
          isOfCash ? InstructionRequest::cashAccount : InstructionRequest::securitiesAccount;
      Map<String, List<Details>> byAccount =
          Sese025.sharesOf(cause, market).stream()
              .map(Sese025.Confirmed::details)
              .collect(groupingBy(one -> requireNonNullElse(account.apply(one.instruction()), "")));
      return movement -> new Shares(byAccount.getOrDefault(movement.account(), List.of()));
    }

    public int size() {
      return details.size();
    }
  }

  /**
   * A movement, and what else its entry says.
   *
   * @param cash the same settlement's cash in this account, for when it has no shares
   * @param isFirst whether it is the statement's first of its account and asset; likewise {@code
   *     isLast}
   */
  public record Booking(
      Statement.Movement movement,
      Shares shares,
      Statement.@Nullable Movement cash,
      boolean isFirst,
      boolean isLast) {
    List<Details> details() {
      return shares.details;
    }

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

  /** The same for each page, and whenever the same period is asked for once it is final. */
  String id() {
    String period =
        String.join(
            "\n", heading.ledger(), account(), heading.asset(), heading.from(), heading.to());
    return Aliases.of(heading.provisional() ? period + "\nprovisional" : period);
  }

  String messageId() {
    return number == 1 ? id() : Aliases.of(id() + " " + number);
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
}

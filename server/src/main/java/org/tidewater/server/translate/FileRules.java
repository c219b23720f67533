package org.tidewater.server.translate;

import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.InstructionField;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.text.AssetCodes;
import org.tidewater.files.instruct.ApiRules;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Until;
import org.tidewater.ledger.rulebook.BusinessCalendar;
import org.tidewater.ledger.rulebook.InstrumentList;
import org.tidewater.ledger.view.Directory;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.SettlementDate;
import org.tidewater.protocol.value.Ticket;

/** Holds a file's rows to the same rules as the API's JSON. */
public final class FileRules implements ApiRules {
  private final InstrumentList listed;
  private final BusinessCalendar calendar;
  private final Predicate<AccountPath> startsAnother;
  private final Supplier<Directory> directory;

  /** Few files need them, so they are read at the first row that does. */
  private @Nullable KnownParties parties;

  /** As on a network that has listed nothing. */
  public FileRules() {
    this(InstrumentList.NONE);
  }

  public FileRules(InstrumentList listed) {
    this(listed, _ -> false);
  }

  public FileRules(InstrumentList listed, Predicate<AccountPath> startsAnother) {
    this(listed, BusinessCalendar.ALWAYS_OPEN, startsAnother, () -> new Directory(0, 0, List.of()));
  }

  public FileRules(
      InstrumentList listed,
      BusinessCalendar calendar,
      Predicate<AccountPath> startsAnother,
      Supplier<Directory> directory) {
    this.directory = directory;
    this.listed = listed;
    this.calendar = calendar;
    this.startsAnother = startsAnother;
  }

  @Override
  public boolean startsAnotherAccount(String account) {
    AccountPath path;
    try {
      path = new AccountPath(account);
    } catch (IllegalArgumentException _) {
      return true;
    }
    return startsAnother.test(path);
  }

  @Override
  public Asset security(String isin) {
    return listed.resolve(AssetCodes.isin(isin));
  }

  @Override
  public boolean isFaceAmount(String isin) {
    return listed.isFaceAmount(isin);
  }

  @Override
  public boolean areTwoParties(String name, String other, List<String> noCodes) {
    return parties().areTwo(name, other, noCodes);
  }

  @Override
  public boolean isAnotherFirms(String code, String name) {
    return parties().isAnotherFirms(code, name);
  }

  @Override
  public boolean isOnACard(String name) {
    return parties().has(name);
  }

  private synchronized KnownParties parties() {
    if (parties == null) {
      parties = new KnownParties(directory.get());
    }
    return parties;
  }

  @Override
  public void checkReference(String text) {
    if (!new Reference(text).isClear()) {
      throw new IllegalArgumentException(Refusal.UNCLEAR_REFERENCE.explanation());
    }
  }

  @Override
  public void checkAccount(String text) {
    var _ = new AccountPath(text);
  }

  @Override
  public LocalDate dayAt(Instant moment) {
    return LocalDate.ofEpochDay(calendar.dayAt(moment.toEpochMilli()));
  }

  @Override
  public @Nullable Deadline endOfDayUnless(Ticket ticket, SettlementDate date) {
    long dueMillis = ticket.deadline().epochMillis();
    Deadline end = Deadlines.of(null, null, date, calendar).deadline();
    if (Until.of(ticket) instanceof Until.CutOff) {
      return null; // It ends with its own date, which the ledger compares with this one.
    }
    boolean endsThen =
        date instanceof SettlementDate.Moment time
            ? dueMillis > time.epochMillis() && dueMillis <= end.epochMillis()
            : calendar.dayAt(dueMillis) == date.epochDay();
    return endsThen ? null : end;
  }

  @Override
  public InstructionRequest plainest(InstructionRequest instruction) {
    InstructionRequest plain =
        InstructionViews.request(instruction.reference(), Orders.settle(instruction, listed));
    return plain.goesByName() == instruction.goesByName()
        ? plain
        : plain.with(InstructionField.BY_NAME, instruction.goesByName());
  }
}

package org.tidewater.cli.client;

import java.time.Instant;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.InstructionField;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionState;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.json.ListedInstrument;
import org.tidewater.api.json.Receipt;
import org.tidewater.server.translate.FileRules;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "amend",
    sortOptions = false,
    abbreviateSynopsis = true,
    description = "Changes the terms of an unmatched trade by name. Those not given stay.")
public final class AmendCommand extends LedgerCommand {
  private final TermOptions terms = new TermOptions();

  @Parameters(paramLabel = "REFERENCE", description = "The instruction's reference.")
  private String reference = "";

  @Spec
  void addTerms(CommandSpec command) {
    Set<InstructionField> fields =
        EnumSet.range(InstructionField.SIDE, InstructionField.CASH_ALLOCATIONS);
    fields.addAll(
        List.of(
            InstructionField.SETTLEMENT_DATE,
            InstructionField.COUNTERPARTY,
            InstructionField.ACCRUED_INTEREST,
            InstructionField.LEAST_PART,
            InstructionField.WHOLE,
            InstructionField.COMMON_ID,
            InstructionField.TRADE_DATE));
    terms.addTo(command, fields);
  }

  @Override
  protected boolean run(LedgerClient client) {
    require(
        Stream.of(InstructionField.values()).anyMatch(field -> terms.value(field) != null),
        "give the terms to change");
    InstructionState state = client.desk().lookUp(reference, Consistency.AS_IT_STANDS).join();
    if (isPooled(reference, state)) {
      note(pooled(reference, state));
      return false;
    }
    InstructionRequest current = state.instruction();
    if (current == null || !current.goesByName()) {
      note(
          "Only a trade by name can be amended. Use reallocate for other accounts, or cancel it and instruct another.");
      return false;
    }
    // A second run finds its own change made, and only repeats it.
    InstructionRequest typed = fromNow(terms.over(current));
    InstructionRequest wanted = rulesFor(typed, client).plainest(typed);
    Receipt receipt =
        (wanted.equals(current)
                ? client.instructAfresh(() -> current)
                : client.amend(state, wanted))
            .join();
    print(receipt, DocumentText.of(receipt));
    return !receipt.status().isFinal() || receipt.status() == InstructionStatus.SETTLED;
  }

  private InstructionRequest fromNow(InstructionRequest request) {
    RelativeDeadline term =
        RelativeDeadline.parse(Objects.toString(terms.text(InstructionField.DEADLINE), ""));
    return term == null
        ? request
        : request.with(InstructionField.DEADLINE, term.from(Instant.now()).toString());
  }

  /** A look-up of one message of a pool gives the whole block. */
  static boolean isPooled(String reference, InstructionState found) {
    return found.pool() != null && !found.reference().equals(reference);
  }

  static String pooled(String reference, InstructionState block) {
    return "Nothing changed: %s is one message of the block %s, which is changed whole, under that reference. To change one account of it, use reallocate --replace."
        .formatted(reference, block.reference());
  }

  static FileRules rulesFor(InstructionRequest request, LedgerClient client) {
    List<ListedInstrument> listed =
        request.isin() == null
            ? List.of()
            : client.rulebook().instrument(request.isin()).join().instruments();
    return new FileRules(InstrumentFile.asList(listed));
  }
}

package org.tidewater.cli.client;

import static org.tidewater.api.json.InstructionField.CASH_ACCOUNT;
import static org.tidewater.api.json.InstructionField.CASH_ALLOCATIONS;
import static org.tidewater.api.json.InstructionField.SECURITIES_ACCOUNT;
import static org.tidewater.api.json.InstructionField.SECURITIES_ALLOCATIONS;

import java.math.BigDecimal;
import java.util.Collections;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.InstructionField;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionRequest.Share;
import org.tidewater.api.json.InstructionState;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.json.Receipt;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "reallocate",
    sortOptions = false,
    abbreviateSynopsis = true,
    description = {
      "Changes your own accounts on an open instruction, even a matched one.",
      "The totals stay, and no other ledger hears of it."
    })
public final class ReallocateCommand extends LedgerCommand {
  private static final Set<InstructionField> ACCOUNTS =
      EnumSet.of(SECURITIES_ACCOUNT, CASH_ACCOUNT, SECURITIES_ALLOCATIONS, CASH_ALLOCATIONS);

  private final TermOptions terms = new TermOptions();

  @Parameters(paramLabel = "REFERENCE", description = "The instruction's reference.")
  private String reference = "";

  @Option(
      names = "--replace",
      paramLabel = "OLD=NEW",
      description =
          "Gives one account's share of both legs to another, which may have a share too.")
  private List<String> replacements = List.of();

  @Spec
  void addTerms(CommandSpec command) {
    terms.addTo(command, ACCOUNTS);
  }

  @Override
  protected boolean run(LedgerClient client) {
    require(
        replacements.isEmpty() == ACCOUNTS.stream().anyMatch(field -> terms.value(field) != null),
        "give either the new accounts or --replace");
    Map<String, String> successors = successors();
    InstructionState state = client.desk().lookUp(reference, Consistency.AS_IT_STANDS).join();
    if (AmendCommand.isPooled(reference, state)) {
      note(AmendCommand.pooled(reference, state));
      return false;
    }
    InstructionRequest current = state.instruction();
    if (current == null) {
      note("Only a trade or a transfer can be reallocated.");
      return false;
    }
    // A second run finds its own change made, and only repeats it.
    successors.forEach((old, next) ->
        require(
            uses(current, old) || (current.reallocation() != null && uses(current, next)),
            "this instruction does not use the account " + old));
    InstructionRequest typed =
        successors.isEmpty() ? terms.over(current) : replaced(current, successors);
    InstructionRequest wanted = AmendCommand.rulesFor(typed, client).plainest(typed);
    InstructionRequest request = wanted.equals(current) ? current : wanted.reallocated();
    Receipt receipt = client.instructAfresh(() -> request).join();
    print(receipt, DocumentText.of(receipt));
    return !receipt.status().isFinal() || receipt.status() == InstructionStatus.SETTLED;
  }

  private Map<String, String> successors() {
    Map<String, String> successors = new LinkedHashMap<>();
    for (String pair : replacements) {
      String[] names = pair.split("=", -1);
      require(names.length == 2, "a replacement is OLD=NEW, not " + pair);
      require(successors.put(names[0], names[1]) == null, names[0] + " is replaced twice");
    }
    // Or a second run would replace it again.
    require(
        Collections.disjoint(successors.keySet(), successors.values()),
        "an account that is replaced cannot replace another; give the allocations instead");
    return successors;
  }

  private static boolean uses(InstructionRequest request, String account) {
    return account.equals(request.securitiesAccount())
        || account.equals(request.cashAccount())
        || Stream.of(request.securitiesAllocations(), request.cashAllocations())
            .filter(Objects::nonNull)
            .flatMap(List::stream)
            .anyMatch(share -> share.account().equals(account));
  }

  private static InstructionRequest replaced(InstructionRequest old, Map<String, String> by) {
    return InstructionRequest.of(field ->
        switch (field.of(old)) {
          case String account when ACCOUNTS.contains(field) -> by.getOrDefault(account, account);
          case List<?> shares -> replaced(shares, by);
          case null, default -> field.of(old);
        });
  }

  private static List<Share> replaced(List<?> shares, Map<String, String> by) {
    Map<String, BigDecimal> sums = new LinkedHashMap<>();
    for (Object each : shares) {
      Share share = (Share) each;
      sums.merge(
          by.getOrDefault(share.account(), share.account()),
          new BigDecimal(share.amount()),
          BigDecimal::add);
    }
    return sums.entrySet().stream()
        .map(sum -> new Share(sum.getKey(), sum.getValue().toPlainString()))
        .toList();
  }
}

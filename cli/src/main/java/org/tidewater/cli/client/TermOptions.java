package org.tidewater.cli.client;

import static java.util.Objects.requireNonNull;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.InstructionField;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionRequest.Share;
import org.tidewater.api.text.Decimals;
import org.tidewater.files.instruct.Words;
import org.tidewater.server.translate.Fields;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.TypeConversionException;

/** A command's options for an instruction's fields, which follow from {@link InstructionField}. */
final class TermOptions {
  private static final int AFTER_OWN_OPTIONS = 10;

  private final Map<InstructionField, OptionSpec> options = new EnumMap<>(InstructionField.class);

  void addTo(CommandSpec command, Set<InstructionField> fields) {
    for (InstructionField field : fields) {
      OptionSpec option = option(field).order(AFTER_OWN_OPTIONS + options.size()).build();
      options.put(field, option);
      command.addOption(option);
    }
  }

  private static OptionSpec.Builder option(InstructionField field) {
    OptionSpec.Builder option =
        OptionSpec.builder(names(field))
            .description(description(field))
            .paramLabel(field.form().name())
            .type(String.class);
    return switch (field.form()) {
      case PRIORITY -> option.type(Integer.class).converters(TermOptions::number).paramLabel("0-9");
      case STEPS, NUMBER -> option.type(Integer.class).converters(TermOptions::number);
      case FLAG -> option.type(Boolean.class);
      case ALLOCATIONS ->
          option.type(List.class).auxiliaryTypes(String.class).paramLabel("ACCOUNT=AMOUNT");
      case REFERENCE, SIDE, ISIN, CODE, DECIMAL, TIME, DATE, ACCOUNT, TICKET, NAME, ID -> option;
    };
  }

  private static String[] names(InstructionField field) {
    String usual = "--" + field.title().replace('_', '-');
    return switch (field) {
      case SECURITIES_ACCOUNT -> new String[] {"--account", usual};
      case SECURITIES_ALLOCATIONS -> new String[] {"--allocate"};
      case CASH_ALLOCATIONS -> new String[] {"--allocate-cash"};
      default -> new String[] {usual};
    };
  }

  /** A command takes a few more spellings than the API. */
  private static String description(InstructionField field) {
    return switch (field) {
      case SIDE -> "deliver (or sell), or receive (or buy).";
      case DEADLINE ->
          "Such as 2030-01-31T17:00:00Z, or from now: 30s, 10m, 2h, 1d (default: the ticket's, the settlement date's cut-off, or 1h).";
      case SECURITIES_ALLOCATIONS, CASH_ALLOCATIONS ->
          field.description() + " Give it once for each account.";
      default -> field.description();
    };
  }

  /** As it was typed, for a field whose value is text. */
  @Nullable String text(InstructionField field) {
    return (String) given(field);
  }

  /** As a request has it, or null if it was left out. */
  @Nullable Object value(InstructionField field) {
    return switch (given(field)) {
      case null -> null;
      case String word when field == InstructionField.SIDE ->
          Fields.required("side", word, Words::side);
      case List<?> pairs -> pairs.stream().map(pair -> share(field, pair.toString())).toList();
      case Object plain -> plain;
    };
  }

  /** These terms, with those that the options give in their place. */
  InstructionRequest over(InstructionRequest base) {
    return InstructionRequest.of(field ->
        given(field) != null ? value(field) : isDisplaced(field, base) ? null : field.of(base));
  }

  /** Whether it only followed from a term that an option has replaced. */
  private boolean isDisplaced(InstructionField field, InstructionRequest base) {
    return switch (field) {
      case SECURITIES_ACCOUNT -> given(InstructionField.SECURITIES_ALLOCATIONS) != null;
      case SECURITIES_ALLOCATIONS -> given(InstructionField.SECURITIES_ACCOUNT) != null;
      case CASH_ALLOCATIONS -> given(InstructionField.CASH_ACCOUNT) != null;
      case CASH_ACCOUNT ->
          given(InstructionField.CASH_ALLOCATIONS) != null
              || ((given(InstructionField.SECURITIES_ACCOUNT) != null
                      || given(InstructionField.SECURITIES_ALLOCATIONS) != null)
                  && Objects.equals(base.cashAccount(), base.securitiesAccount()));

      case LEAST_PART -> Boolean.TRUE.equals(given(InstructionField.WHOLE));
      case WHOLE -> given(InstructionField.LEAST_PART) != null;
      default -> false;
    };
  }

  private @Nullable Object given(InstructionField field) {
    OptionSpec option = options.get(field);
    return option == null ? null : option.getValue();
  }

  private Share share(InstructionField field, String pair) {
    int equals = pair.indexOf('=');
    if (equals < 0) {
      throw new ParameterException(
          requireNonNull(options.get(field)).command().commandLine(),
          "an allocation is ACCOUNT=AMOUNT, not " + pair);
    }
    return new Share(pair.substring(0, equals), pair.substring(equals + 1));
  }

  private static int number(String text) {
    try {
      return Math.toIntExact(Decimals.wholeNumber(text));
    } catch (NumberFormatException | ArithmeticException _) {
      throw new TypeConversionException("'" + text + "' is not a whole number in plain digits");
    }
  }
}

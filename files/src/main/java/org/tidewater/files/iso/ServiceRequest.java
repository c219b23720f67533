package org.tidewater.files.iso;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.InstructionRequest;

/**
 * A message, or one part of it, about an instruction that was sent before.
 *
 * @param messageId from its business header
 * @param madeMillis when that header says that it was made, or 0
 * @param messageDigest of all that its message asks. Ledgers store what is made from it
 * @param place among the requests of its message, from 0
 * @param stated the terms that it says the instruction has
 */
public record ServiceRequest(
    @Nullable String messageId,
    long madeMillis,
    String messageDigest,
    int place,
    String reference,
    Terms stated,
    Asks asks) {
  /** Each is null if the message does not state it. */
  public record Terms(
      InstructionRequest.@Nullable Side side,
      @Nullable Boolean againstPayment,
      @Nullable String account,
      @Nullable String isin,
      @Nullable BigDecimal quantity) {
    public static final Terms NONE = new Terms(null, null, null, null, null);
  }

  /** Each has its own kind of answer. */
  public enum Kind {
    CANCELLATION("sese.020", "SctiesTxCxlReq"),
    QUERY("sese.021", "SctiesTxStsQry"),
    MODIFICATION("sese.030", "SctiesSttlmCondsModReq");

    private final String title;
    private final String root;

    Kind(String title, String root) {
      this.title = title;
      this.root = root;
    }

    public Messages.Kind message() {
      return new Messages.Kind(title, root);
    }
  }

  /** What is to be done. */
  public sealed interface Asks {}

  public record Cancel() implements Asks {}

  public record Hold(boolean held) implements Asks {}

  /** {@code stated} is the message's own number, of which many mean the lowest priority. */
  public record Prioritise(int stated) implements Asks {
    public int priority() {
      return Priorities.of(stated);
    }
  }

  public record Status() implements Asks {}

  /** Nothing, since it is malformed or asks for what a ledger cannot do. */
  public record Unfit(Kind kind, String why) implements Asks {}

  public Kind kind() {
    return switch (asks) {
      case Cancel _ -> Kind.CANCELLATION;
      case Hold _, Prioritise _ -> Kind.MODIFICATION;
      case Status _ -> Kind.QUERY;
      case Unfit unfit -> unfit.kind();
    };
  }

  /** The rejection that it gets for an instruction that is not as it says, or null. */
  public @Nullable ServiceAnswer checkAgainst(InstructionRequest own) {
    String account = own.isin() == null ? own.cashAccount() : own.securitiesAccount();
    if (stated.account() != null && account == null) {
      return new ServiceAnswer.Rejected(
          this, "SAFE", "SfkpgAcct: this is a block, which is controlled whole; name no account");
    } else if (stated.account() != null
        && !Aliases.names(stated.account(), requireNonNull(account))) {
      return new ServiceAnswer.Rejected(this, "SAFE", "SfkpgAcct is not the instruction's");
    }
    String element = differingTerm(own);
    return element == null
        ? null
        : new ServiceAnswer.Rejected(this, "NRGN", element + " is not the instruction's");
  }

  private @Nullable String differingTerm(InstructionRequest own) {
    if (stated.side() != null && stated.side() != own.side()) {
      return "SctiesMvmntTp";
    } else if (stated.againstPayment() != null
        && stated.againstPayment() != (own.currency() != null)) {
      return "Pmt";
    } else if (stated.isin() != null && !stated.isin().equals(own.isin())) {
      return "ISIN";
    }
    boolean isOtherQuantity =
        stated.quantity() != null
            && (own.quantity() == null
                || stated.quantity().compareTo(new BigDecimal(own.quantity())) != 0);
    return isOtherQuantity ? "SttlmQty" : null;
  }

  /** What its answer calls it. */
  String name() {
    return Aliases.reference(messageId == null ? reference : messageId);
  }
}

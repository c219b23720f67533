package org.tidewater.files.instruct;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.InstructionRequest.Side;
import org.tidewater.api.text.Tokens;
import org.tidewater.files.Problems;
import org.tidewater.files.iso.Checklist;
import org.tidewater.files.iso.Element;
import org.tidewater.files.iso.Priorities;
import org.tidewater.files.iso.ServiceRequest;
import org.tidewater.files.iso.ServiceRequest.Asks;
import org.tidewater.files.iso.ServiceRequest.Kind;
import org.tidewater.files.iso.ServiceRequest.Terms;

/** What one sese.020, sese.021 or sese.030 asks. Any fault in it stops all that it asks. */
final class ServiceMessage {
  private static final String NAMED = "AcctOwnrTxId/SctiesSttlmTxId";
  private static final String QUANTITY = "TxDtls/SttlmQty/Qty";

  /** An instruction is found by its owner's reference alone. */
  private static final String OTHER_IDS =
      "AcctSvcrTxId,MktInfrstrctrTxId,CtrPtyMktInfrstrctrTxId,PrcrTxId,PoolId,CmonId,TradId,UnqTxIdr";

  private static final Map<Kind, Checklist> ELEMENTS =
      Map.of(
          Kind.CANCELLATION,
          forAnAccount()
              .read(NAMED + "/TxId,SctiesMvmntTp,Pmt AcctOwnrTxId/OthrTxId/Id")
              .read("TxDtls/FinInstrmId/ISIN " + QUANTITY + "/Unit,FaceAmt")
              .passOver(OTHER_IDS + " CxlRsn AcctOwnrTxId/OthrTxId/MsgNb")
              .passOver("TxDtls/TradDt,SttlmDt,SttlmAmt,DlvrgSttlmPties,RcvgSttlmPties,Invstr")
              .passOver("TxDtls/FinInstrmId/OthrId,Desc")
              .only("FxCxl/Ind", "false 0"),
          Kind.QUERY,
          forAnAccount()
              .read("StsAdvcReqd/Refs/AcctOwnrTxId StsAdvcReqd/Nb/LngNb")
              .passOver("StsAdvcReqd/Refs/" + OTHER_IDS)
              .only("StsAdvcReqd/Nb/ShrtNb", "024 548"),
          Kind.MODIFICATION,
          forAnAccount()
              .read("ReqDtls/Ref/AcctOwnrTxId ReqDtls/HldInd ReqDtls/HldInd/Ind ReqDtls/Prty/Nmrc")
              .passOver("ReqDtls/Ref/" + OTHER_IDS + " ReqDtls/HldInd/Rsn/AddtlInf")
              .only("ReqDtls/HldInd/Rsn/Cd/Cd", "PTYH"));

  private final Kind kind;
  private final Element message;
  private final @Nullable String id;
  private final long madeMillis;
  private final List<String> faults = new ArrayList<>();

  /** {@code id} and {@code madeMillis} are from its business header. */
  ServiceMessage(Kind kind, Element message, @Nullable String id, long madeMillis) {
    this.madeMillis = madeMillis;
    this.kind = kind;
    this.message = message;
    this.id = id;
  }

  private static Checklist forAnAccount() {
    return new Checklist()
        .read("SfkpgAcct/Id")
        .passOver("Id/Id,CreDtTm MsgOrgtr MsgRcpt AcctOwnr SfkpgAcct/Tp,Nm");
  }

  /** One at least, so that every message gets an answer. */
  List<ServiceRequest> requests() {
    requireNonNull(ELEMENTS.get(kind)).check(message, (path, why) -> faults.add(path + " " + why));
    Terms terms = terms();
    List<Element> parts = parts();
    List<String> references = parts.stream().map(this::reference).toList();
    List<Asks> asked = parts.stream().map(this::asks).toList();
    String digest = digest(references, asked, terms);
    return IntStream.range(0, parts.size())
        .mapToObj(place ->
            new ServiceRequest(
                id,
                madeMillis,
                digest,
                place,
                references.get(place),
                terms,
                faults.isEmpty()
                    ? asked.get(place)
                    : new ServiceRequest.Unfit(kind, faults.getFirst())))
        .toList();
  }

  /** It may never be spelt another way. */
  private static String digest(List<String> references, List<Asks> asked, Terms terms) {
    StringBuilder text = new StringBuilder().append(terms.account());
    for (int place = 0; place < asked.size(); place++) {
      text.append('\0').append(references.get(place)).append('\0');
      if (asked.get(place) instanceof ServiceRequest.Hold(boolean held)) {
        text.append(held);
      } else if (asked.get(place) instanceof ServiceRequest.Prioritise change) {
        text.append(change.priority());
      }
    }
    return Tokens.sha256(text.toString());
  }

  private List<Element> parts() {
    List<Element> parts =
        switch (kind) {
          case CANCELLATION -> List.of();
          case QUERY -> message.all("StsAdvcReqd/Refs");
          case MODIFICATION -> message.all("ReqDtls");
        };
    return parts.isEmpty() ? List.of(message) : parts;
  }

  private String reference(Element part) {
    String[] paths =
        switch (kind) {
          case CANCELLATION -> new String[] {NAMED + "/TxId", "AcctOwnrTxId/OthrTxId/Id"};
          case QUERY -> new String[] {"AcctOwnrTxId"};
          case MODIFICATION -> new String[] {"Ref/AcctOwnrTxId"};
        };
    String reference = value(part, Sese023::id, paths);
    if (reference == null) {
      faults.add(paths[0] + " is missing; give the TxId of the instruction");
    }
    return reference == null ? "" : reference;
  }

  private Asks asks(Element part) {
    return switch (kind) {
      case CANCELLATION -> new ServiceRequest.Cancel();
      case QUERY -> {
        if (!message.texts("StsAdvcReqd/Nb/LngNb").stream()
            .allMatch(wanted -> wanted.startsWith("sese.024"))) {
          faults.add("StsAdvcReqd/Nb/LngNb must ask for a sese.024");
        }
        yield new ServiceRequest.Status();
      }
      case MODIFICATION -> modification(part);
    };
  }

  private Asks modification(Element part) {
    String held = value(part, Words::flag, "HldInd/Ind", "HldInd");
    Integer priority = value(part, Priorities::number, "Prty/Nmrc");
    if (id == null) {
      faults.add("it needs a business header before it, whose BizMsgIdr tells it from a copy");
    }
    if ((held == null) == (priority == null)) {
      faults.add("each ReqDtls needs either HldInd/Ind or Prty/Nmrc");
    }
    return priority == null
        ? new ServiceRequest.Hold(Boolean.parseBoolean(held))
        : new ServiceRequest.Prioritise(priority);
  }

  private Terms terms() {
    return new Terms(
        value(message, code -> Side.valueOf(Sese023.side(code)), NAMED + "/SctiesMvmntTp"),
        value(message, ServiceMessage::isAgainstPayment, NAMED + "/Pmt"),
        value(message, Function.identity(), "SfkpgAcct/Id"),
        value(message, Function.identity(), "TxDtls/FinInstrmId/ISIN"),
        value(
            message,
            text -> new BigDecimal(Sese023.decimal(text)),
            QUANTITY + "/Unit",
            QUANTITY + "/FaceAmt"));
  }

  private static boolean isAgainstPayment(String code) {
    return switch (code) {
      case "APMT" -> true;
      case "FREE" -> false;
      default -> throw new IllegalArgumentException("expected APMT or FREE");
    };
  }

  /** The one text at any of these paths. Null if there is none, or it has a fault. */
  private <T> @Nullable T value(Element part, Function<String, T> parser, String... paths) {
    List<String> texts =
        Stream.of(paths)
            .flatMap(path -> part.texts(path).stream())
            .filter(text -> !text.isEmpty())
            .toList();
    if (texts.size() > 1) {
      faults.add(paths[0] + " is there more than once");
    }
    try {
      return texts.isEmpty() ? null : parser.apply(texts.getFirst());
    } catch (IllegalArgumentException e) {
      faults.add(paths[0] + " " + Problems.quote(texts.getFirst()) + ": " + e.getMessage());
      return null;
    }
  }
}

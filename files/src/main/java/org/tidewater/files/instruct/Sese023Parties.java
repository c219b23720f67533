package org.tidewater.files.instruct;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.tidewater.files.Problems;
import org.tidewater.files.iso.Element;
import org.tidewater.protocol.value.PartyName;

/**
 * Whom a settlement instruction names. A chain runs from the depository to the party that trades,
 * so that party is its last. Those before it are agents, and the trees decide who they are.
 */
final class Sese023Parties {
  private static final String DELIVERING = "DlvrgSttlmPties";
  private static final String RECEIVING = "RcvgSttlmPties";

  /** Last first. Some senders leave the number off a lone party. */
  private static final List<String> LINKS = List.of("Pty5", "Pty4", "Pty3", "Pty2", "Pty1", "Pty");

  /** The schemas allow one of these, and it goes before an LEI or another id beside it. */
  private static final List<String> NAMES =
      List.of(
          "Id/AnyBIC",
          "Id/BICOrBEI",
          "Id/BICFI",
          "Id/BIC",
          "Id/PrtryId/Id",
          "Id/NmAndAdr/Nm",
          "LEI",
          "AltrnId/AltrnId");

  private final Element message;
  private final InstructionDraft draft;

  Sese023Parties(Element message, InstructionDraft draft) {
    this.message = message;
    this.draft = draft;
  }

  void read(boolean delivers) {
    read(
        Column.PARTY,
        delivers ? DELIVERING : RECEIVING,
        "QtyAndAcctDtls/AcctOwnr",
        cashParty(delivers));
    read(Column.COUNTERPARTY, delivers ? RECEIVING : DELIVERING, cashParty(!delivers));
    refuseThirdParty(Column.PARTY, cashParty(delivers));
    refuseThirdParty(Column.COUNTERPARTY, cashParty(!delivers));
  }

  private void refuseThirdParty(Column column, String path) {
    String trading = draft.get(column);
    for (Element party : message.all(path)) {
      Optional<String> name = nameOf(party);
      if (trading != null && name.isPresent() && !PartyName.areSame(trading, name.get())) {
        draft.refuse(
            path,
            "%s: cash moves only between the parties that trade, and this one is %s"
                .formatted(Problems.quote(name.get()), Problems.quote(trading)));
      }
    }
  }

  private static String cashParty(boolean delivers) {
    return delivers ? "CshPties/Cdtr" : "CshPties/Dbtr";
  }

  /** {@code otherwise} are the places that name the same party, if its chain does not. */
  private void read(Column column, String chain, String... otherwise) {
    Stream.concat(LINKS.stream().map(link -> chain + "/" + link), Stream.of(otherwise))
        .filter(this::identifiesSomebody)
        .findFirst()
        .ifPresent(path -> read(column, path, message.all(path)));
  }

  private void read(Column column, String path, List<Element> parties) {
    Optional<String> name = nameOf(parties.getFirst());
    if (parties.size() > 1) {
      draft.refuse(column, path + " is there more than once");
    } else if (name.isEmpty()) {
      draft.refuse(column, path + "/Id needs AnyBIC, PrtryId or NmAndAdr");
    } else {
      draft.set(column, name.get(), Words::name);
    }
  }

  private boolean identifiesSomebody(String path) {
    return message.all(path).stream()
        .anyMatch(party ->
            nameOf(party).isPresent() || party.all("Id").stream().anyMatch(Element::hasContent));
  }

  private static Optional<String> nameOf(Element party) {
    return NAMES.stream()
        .flatMap(path -> party.texts(path).stream())
        .filter(text -> !text.isEmpty())
        .findFirst();
  }
}

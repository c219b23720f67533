package org.tidewater.files.instruct;

import static java.util.Objects.requireNonNull;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.tidewater.files.Problems;
import org.tidewater.files.iso.Element;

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

  private static final List<String> BICS =
      NAMES.stream().filter(path -> path.contains("BIC")).toList();
  private static final List<String> CODES = Stream.concat(BICS.stream(), Stream.of("LEI")).toList();
  private static final int BIC_OF_FIRM = 8;
  private static final int BIC_WITH_BRANCH = 11;

  private final Map<Column, Element> named = new EnumMap<>(Column.class);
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
    draft.mentionsBesideCounterparty(
        Stream.concat(
                Stream.ofNullable(named.get(Column.COUNTERPARTY)),
                message.all(cashParty(!delivers)).stream())
            .flatMap(party -> CODES.stream().flatMap(path -> party.texts(path).stream()))
            .filter(code -> !code.isEmpty())
            .toList());
  }

  /** Only a BIC or an LEI proves a difference. A name or a private id has many spellings. */
  private void refuseThirdParty(Column column, String path) {
    Element trading = named.get(column);
    for (Element party : trading == null ? List.<Element>of() : message.all(path)) {
      for (List<String> kind : List.of(BICS, List.of("LEI"))) {
        Optional<String> ours = firstOf(requireNonNull(trading), kind);
        Optional<String> theirs = firstOf(party, kind);
        if (ours.isPresent()
            && theirs.isPresent()
            && !firm(ours.get()).equalsIgnoreCase(firm(theirs.get()))) {
          draft.refuse(
              path,
              "%s: cash moves only between the parties that trade, and this one is %s"
                  .formatted(Problems.quote(theirs.get()), Problems.quote(ours.get())));
        }
      }
    }
  }

  /** Leaves out a BIC's branch. */
  private static String firm(String code) {
    return code.length() == BIC_WITH_BRANCH ? code.substring(0, BIC_OF_FIRM) : code;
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
    named.put(column, parties.getFirst());
    if (parties.size() > 1) {
      draft.refuse(column, path + " is there more than once");
    } else if (name.isEmpty()) {
      draft.refuse(column, path + "/Id needs AnyBIC, PrtryId or NmAndAdr");
    } else {
      draft.set(column, name.get(), Words::name);
    }
    if (column == Column.COUNTERPARTY) {
      draft.alsoCallsCounterparty(parties.getFirst().texts("LEI"), List.of());
    }
  }

  private boolean identifiesSomebody(String path) {
    return message.all(path).stream()
        .anyMatch(party ->
            nameOf(party).isPresent() || party.all("Id").stream().anyMatch(Element::hasContent));
  }

  private static Optional<String> nameOf(Element party) {
    return firstOf(party, NAMES);
  }

  private static Optional<String> firstOf(Element party, List<String> paths) {
    return paths.stream()
        .flatMap(path -> party.texts(path).stream())
        .filter(text -> !text.isEmpty())
        .findFirst();
  }
}

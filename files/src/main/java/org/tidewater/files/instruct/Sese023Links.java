package org.tidewater.files.instruct;

import java.util.List;
import java.util.stream.Stream;
import org.tidewater.files.Problems;
import org.tidewater.files.iso.Element;

/** A settlement instruction's links. The only one that binds is to a pool, which is one block. */
final class Sese023Links {
  private static final String POOL_ID = "Lnkgs/Ref/PoolId";
  private static final String COUNTS = "NbCounts";
  private static final String SIZE = COUNTS + "/TtlNb/TtlOfLkdInstrs";
  private static final String PLACE = COUNTS + "/TtlNb/CurInstrNb";
  private static final int LARGEST_POOL = 1_000;

  private final Element message;
  private final InstructionDraft draft;

  Sese023Links(Element message, InstructionDraft draft) {
    this.message = message;
    this.draft = draft;
  }

  /** A sender that has the counts ignored means each message to be an instruction of its own. */
  void read(List<String> ignored) {
    List<String> ids =
        message.texts(POOL_ID).stream().filter(id -> !id.isEmpty()).distinct().toList();
    boolean isPooled =
        !ids.isEmpty()
            && !ignored.contains(COUNTS)
            && message.all(COUNTS).stream().anyMatch(Element::hasContent);
    for (Element link : message.all("Lnkgs")) {
      refuseUnless(link, isPooled && !link.all("Ref/PoolId").isEmpty() ? "WITH" : "INFO");
    }
    if (isPooled) {
      join(ids);
    }
  }

  /** To settle alone what was meant to settle with, before or after another would do harm. */
  private void refuseUnless(Element link, String position) {
    if (link.all("PrcgPos").stream()
        .map(stated -> stated.texts("Cd"))
        .anyMatch(codes -> !codes.equals(List.of("INFO")) && !codes.equals(List.of(position)))) {
      draft.refuse(
          "linkage",
          "Lnkgs/PrcgPos must be INFO, as each instruction settles on its own; WITH is only for a"
              + " PoolId that has its count in "
              + SIZE);
    }
  }

  private void join(List<String> ids) {
    // The oldest versions have the count itself where the later ones have a choice.
    List<String> sizes =
        Stream.of(SIZE, COUNTS + "/TtlNb", COUNTS + "/TtlOfLkdInstrs")
            .flatMap(path -> message.texts(path).stream())
            .filter(text -> !text.isEmpty())
            .toList();
    int size =
        sizes.size() == 1 && sizes.getFirst().matches("\\d{1,6}")
            ? Integer.parseInt(sizes.getFirst())
            : 0;
    if (ids.size() > 1) {
      draft.refuse("pool", POOL_ID + " names several pools");
    } else if (size < 1 || size > LARGEST_POOL) {
      draft.refuse("pool", SIZE + " must be there once, and from 1 to " + LARGEST_POOL);
    } else if (message.texts(PLACE).stream()
        .anyMatch(place -> place.matches("\\d{1,9}") && Integer.parseInt(place) > size)) {
      // The count may be too small, and the block would open without its last parts.
      draft.refuse("pool", PLACE + " is above the pool's count");
    } else if (draft.get(Column.AMENDMENT) != null || draft.get(Column.REALLOCATION) != null) {
      draft.refuse("pool", "a pool's part cannot be amended; cancel it, and send another");
    } else {
      try {
        draft.joinPool(Sese023.id(ids.getFirst()), size);
      } catch (IllegalArgumentException e) {
        draft.refuse(
            "pool", POOL_ID + " " + Problems.quote(ids.getFirst()) + ": " + e.getMessage());
      }
    }
  }
}

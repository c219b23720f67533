package org.tidewater.ledger.config;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToIntFunction;
import org.tidewater.protocol.value.Tree;

/** A ledger's place in the network. */
public enum Role {
  /** The securities root, M. */
  DEPOSITORY,
  /** The cash root, C. */
  CENTRAL_BANK,
  CUSTODIAN,
  BANK,
  /** An institution or one of its funds: the only role that is in both trees. */
  INSTITUTION;

  /** In any letter case. */
  public static Role parse(String text) {
    return Arrays.stream(values())
        .filter(role -> role.name().equalsIgnoreCase(text))
        .findAny()
        .orElseThrow(() ->
            new IllegalArgumentException(
                "a role is one of " + Arrays.toString(values()).toLowerCase(Locale.ROOT)));
  }

  public boolean isIn(Tree tree) {
    return switch (this) {
      case DEPOSITORY, CUSTODIAN -> tree == Tree.SECURITIES;
      case CENTRAL_BANK, BANK -> tree == Tree.CASH;
      case INSTITUTION -> true;
    };
  }

  /** Whether it decides nothing, and passes every record to its parent. */
  public boolean isHub() {
    return this == CUSTODIAN || this == BANK;
  }

  public boolean isRoot() {
    return this == DEPOSITORY || this == CENTRAL_BANK;
  }

  /**
   * The depth of a child with that role in each tree where it would sit under this ledger; empty if
   * it cannot. An institution's only children are its funds.
   */
  public Map<Tree, Integer> depthsOfChild(Role child, ToIntFunction<Tree> ownDepth) {
    Map<Tree, Integer> depths = new EnumMap<>(Tree.class);
    if (!child.isRoot() && (this != INSTITUTION || child == INSTITUTION)) {
      for (Tree tree : Tree.values()) {
        if (isIn(tree) && child.isIn(tree)) {
          depths.put(tree, ownDepth.applyAsInt(tree) + 1);
        }
      }
    }
    return depths;
  }
}

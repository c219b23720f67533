package org.tidewater.ledger.corporate;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.tidewater.ledger.book.Account;
import org.tidewater.ledger.table.Index;
import org.tidewater.ledger.table.Salt;
import org.tidewater.protocol.value.Asset;

/**
 * Finds the actions in which an account has a position, among those that one pass serves. They are
 * on what it holds now, or have saved a position for it. It is not stored.
 */
final class Holders {
  /** So many looks at a balance cost about what one payment does. */
  private static final int LOOKS_A_STEP = 16;

  private final List<Distribution> served;
  private final Salt salt;
  private final Map<Asset, List<Integer>> bySecurity = new LinkedHashMap<>();

  /** From an account to the places in {@code served} of those that have saved its position. */
  private final Index saved = new Index();

  /** How many of each one's saved positions are in that. */
  private final int[] indexed;

  Holders(List<Distribution> served, Salt salt) {
    this.served = served;
    this.salt = salt;
    this.indexed = new int[served.size()];
    for (int place = 0; place < served.size(); place++) {
      Asset security = served.get(place).terms().security();
      bySecurity.computeIfAbsent(security, _ -> new ArrayList<>()).add(place);
    }
  }

  private boolean areFew() {
    return served.size() <= LOOKS_A_STEP;
  }

  /** Call it before each step, since postings save more positions between them. */
  void catchUp() {
    for (int place = 0; place < indexed.length && !areFew(); place++) {
      Positions positions = served.get(place).positions();
      while (indexed[place] < positions.savedCount()) {
        saved.add(salt.of(positions.savedAccount(indexed[place]++), 0), place);
      }
    }
  }

  List<Distribution> of(Account account) {
    List<Distribution> found = new ArrayList<>();
    for (Distribution one : areFew() ? served : candidates(account)) {
      if (one.positions().of(account) != 0) {
        found.add(one);
      }
    }
    return found;
  }

  private List<Distribution> candidates(Account account) {
    BitSet places = new BitSet();
    account.forEachBalance(
        (asset, _) -> bySecurity.getOrDefault(asset, List.of()).forEach(places::set));
    long digest = salt.of(account.id(), 0);
    for (int at = saved.first(digest); at != Index.END; at = saved.next(digest, at)) {
      places.set(saved.slot(at));
    }
    return places.stream().mapToObj(served::get).toList();
  }

  /** What it costs to find an account's actions, in a pass's steps. */
  int stepsFor(Account account) {
    return areFew() ? 1 : 1 + account.balanceCount() / LOOKS_A_STEP;
  }
}

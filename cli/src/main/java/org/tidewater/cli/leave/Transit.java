package org.tidewater.cli.leave;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.ItemResult;
import org.tidewater.api.json.MoveRequest;
import org.tidewater.cli.leave.LedgerAccess.Position;
import org.tidewater.cli.leave.LedgerAccess.Posting;
import org.tidewater.files.iso.Aliases;

/**
 * The account through which everything leaves the old ledger, or enters the new one. The postings
 * of these two are all that is remembered of a move.
 *
 * <p>Only the move that hands a share out must act at most once, and a reference ensures that only
 * for one client. So both accounts are named after both clients.
 */
record Transit(LedgerAccess books, String account) {
  static final String GROUP = "leave-transit/";
  static final String OUT = GROUP + "out";
  static final String IN = GROUP + "in";

  /** Every reference that the command makes begins so. */
  static final String MARK = "leave/";

  private static final Pattern SHARE =
      Pattern.compile("(" + MARK + "[^/]+/[^/]+/([^/]+))(?<try>/\\d+)?");

  /** The ledger remembers these for good, so no copy of a move that got one can act. */
  private static final Set<ErrorCode> SPENT =
      Set.of(ErrorCode.NOT_APPROVED, ErrorCode.INSUFFICIENT_BALANCE, ErrorCode.UNKNOWN_ACCOUNT);

  /**
   * What one move has gathered from one account.
   *
   * @param id that move's reference
   * @param alias of that account, whose path may be too long for a reference
   */
  record Share(String id, String alias, String asset, BigDecimal amount) {
    MoveRequest move(String suffix, String from, String to) {
      return new MoveRequest(id + suffix, from, to, asset, amount.toPlainString());
    }
  }

  static Transit out(LedgerAccess old, LedgerAccess next) {
    return new Transit(old, String.join("/", OUT, next.ledger(), old.client(), next.client()));
  }

  static Transit in(LedgerAccess old, LedgerAccess next) {
    return new Transit(next, String.join("/", IN, old.ledger(), old.client(), next.client()));
  }

  /** A second move of the same position takes only what has come since, so it does no harm. */
  MoveRequest gathering(Position held, String run) {
    String reference = MARK + String.join("/", run, held.asset(), Aliases.of(held.account()));
    return new MoveRequest(
        reference, held.account(), account, held.asset(), held.amount().toPlainString());
  }

  static List<Share> gathered(List<Posting> postings) {
    List<Share> shares = new ArrayList<>();
    for (Posting one : postings) {
      Matcher parts = SHARE.matcher(one.reference());
      if (parts.matches() && parts.group("try") == null && one.amount().signum() > 0) {
        shares.add(new Share(one.reference(), parts.group(2), one.asset(), one.amount()));
      }
    }
    return shares;
  }

  /** The id of the share that this posting has handed out, or else nothing. */
  static String handedOutBy(Posting posting) {
    Matcher parts = SHARE.matcher(posting.reference());
    return parts.matches() && parts.group("try") != null ? parts.group(1) : "";
  }

  boolean exists(Consistency consistency) throws IOException {
    return !books.holdings(account, consistency).accounts().isEmpty();
  }

  Map<String, BigDecimal> balances(Consistency consistency) throws IOException {
    Map<String, BigDecimal> all = new TreeMap<>();
    books
        .holdings(account, consistency)
        .positions()
        .forEach(one -> all.put(one.asset(), one.amount()));
    return all;
  }

  /**
   * Moves each share to its account, unless that has been done. A try follows another only once
   * that is refused for good, so every run comes to the same reference. Returns how many were left.
   *
   * @param place gives the account in these books for one of the old ledger's
   */
  int handOut(List<Share> shares, LedgerAccess old, Consistency ofOld, UnaryOperator<String> place)
      throws IOException {
    List<Share> due = stillDue(shares);
    if (due.isEmpty()) {
      return 0;
    }
    Map<String, String> byAlias =
        old.holdings(null, ofOld).accounts().stream().collect(toMap(Aliases::of, place));
    Function<Share, String> owner = one -> requireNonNull(byAlias.get(one.alias()));
    open(books, due.stream().map(owner).distinct().toList());
    Answers answers = new Answers(books);
    int number = 1;
    for (List<Share> left = due; !left.isEmpty(); number++) {
      List<Share> refused = new ArrayList<>();
      String suffix = "/" + number;
      List<MoveRequest> moves =
          left.stream().map(one -> one.move(suffix, account, owner.apply(one))).toList();
      var results = books.move(moves);
      for (int at = 0; at < results.size(); at++) {
        ApiError error = results.get(at).error();
        if (error != null && SPENT.contains(error.code())) {
          refused.add(left.get(at));
        } else {
          answers.note("for a move to " + moves.get(at).to(), error);
        }
      }
      left = stillDue(refused);
    }
    answers.requireDone();
    return due.size();
  }

  /** It throws unless all of them can be paid, or the first would be and the last would not. */
  private List<Share> stillDue(List<Share> shares) throws IOException {
    if (shares.isEmpty()) {
      return shares;
    }
    for (LedgerAccess.Open one : books.instructions(account)) {
      if (!one.reference().startsWith(MARK)) {
        throw new IOException(
            "the instruction %s of the client %s at %s names %s; cancel it"
                .formatted(one.reference(), one.client(), books.ledger(), account));
      }
    }
    List<Posting> postings = postingsDespiteSuspense();
    Set<String> done = postings.stream().map(Transit::handedOutBy).collect(toSet());
    List<Share> due = shares.stream().filter(one -> !done.contains(one.id())).toList();
    Map<String, BigDecimal> spare = sums(postings);
    due.forEach(one -> spare.merge(one.asset(), one.amount().negate(), BigDecimal::add));
    for (var one : spare.entrySet()) {
      if (one.getValue().signum() < 0) {
        throw new IOException(
            "%s at %s lacks %s %s of what it owes the accounts; its statement shows why, or after a loss 'suspense list' does"
                .formatted(
                    account, books.ledger(), one.getValue().abs().toPlainString(), one.getKey()));
      }
    }
    return due;
  }

  /**
   * After a loss, a debit in suspense refuses fresh reads, and may wait for the very shares that
   * are here. An old statement is safe, since each share is paid under its own reference.
   */
  private List<Posting> postingsDespiteSuspense() throws IOException {
    try {
      return books.postings(account);
    } catch (CompletionException e) {
      ApiError error = ApiException.errorOf(e);
      if (error == null || error.code() != ErrorCode.IN_SUSPENSE || !account.startsWith(IN)) {
        throw e;
      }
      return books.postings(account, Consistency.AS_IT_STANDS);
    }
  }

  static void open(LedgerAccess books, List<String> accounts) throws IOException {
    Answers answers = new Answers(books);
    List<? extends ItemResult<?>> results = books.open(accounts);
    for (int at = 0; at < results.size(); at++) {
      answers.note("to open " + accounts.get(at), results.get(at).error());
    }
    answers.requireDone();
  }

  /** By asset, without those that come to zero. */
  static Map<String, BigDecimal> sums(List<Posting> postings) {
    Map<String, BigDecimal> sums = new TreeMap<>();
    postings.forEach(one -> sums.merge(one.asset(), one.amount(), BigDecimal::add));
    sums.values().removeIf(sum -> sum.signum() == 0);
    return sums;
  }
}

package org.tidewater.cli.leave;

import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.ItemResult;
import org.tidewater.api.json.MoveRequest;
import org.tidewater.cli.leave.Books.Position;
import org.tidewater.cli.leave.Books.Posting;
import org.tidewater.files.iso.Aliases;

/**
 * The account through which everything leaves the old ledger, or enters the new one. The postings
 * of these two are all that is remembered of a move.
 *
 * <p>Only the move that hands a share out must act at most once, and a reference ensures that only
 * for one client. So both accounts are named after both clients.
 */
record Transit(Books books, String account) {
  static final String GROUP = "leave-transit/";
  static final String OUT = GROUP + "out";
  static final String IN = GROUP + "in";

  /** Every reference that the command makes begins so. */
  static final String MARK = "leave/";

  private static final Pattern SHARE =
      Pattern.compile("(" + MARK + "[^/]+/[^/]+/([^/]+))(?<try>/\\d+)?");

  private static final int MOST_TRIES = 100;

  /** The ledger remembers these for good, so no copy of a move that got one can act. */
  private static final Set<ErrorCode> SPENT =
      Set.of(ErrorCode.NOT_APPROVED, ErrorCode.INSUFFICIENT_BALANCE, ErrorCode.UNKNOWN_ACCOUNT);

  /**
   * What one move has gathered from one account.
   *
   * @param id that move's reference
   * @param alias of that account, whose path may be too long for a reference
   */
  record Share(String id, String alias, String asset, BigDecimal amount) {}

  static Transit out(Books old, Books next) {
    return new Transit(old, String.join("/", OUT, next.ledger(), old.client(), next.client()));
  }

  static Transit in(Books old, Books next) {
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

  boolean exists() throws IOException {
    return !books.holdings(account).accounts().isEmpty();
  }

  Map<String, BigDecimal> balances() throws IOException {
    Map<String, BigDecimal> all = new TreeMap<>();
    books.holdings(account).positions().forEach(one -> all.put(one.asset(), one.amount()));
    return all;
  }

  /**
   * Moves each share to its account, at most once. A try follows another only once that is refused
   * for good, so every run comes to the same reference.
   *
   * @param owners the old ledger's accounts
   * @param place gives an owner's account in these books
   */
  void handOut(List<Share> shares, List<String> owners, UnaryOperator<String> place)
      throws IOException {
    Map<String, String> byAlias = owners.stream().collect(toMap(Aliases::of, place));
    open(books, shares.stream().map(one -> byAlias.get(one.alias())).distinct().toList());
    Answers answers = new Answers(books);
    List<Share> left = shares;
    for (int number = 1; !left.isEmpty(); number++) {
      if (number > MOST_TRIES) {
        throw new IOException(books.ledger() + " keeps refusing moves out of " + account);
      }
      requireFunds(left);
      String suffix = "/" + number;
      List<MoveRequest> moves =
          left.stream()
              .map(one ->
                  new MoveRequest(
                      one.id() + suffix,
                      account,
                      byAlias.get(one.alias()),
                      one.asset(),
                      one.amount().toPlainString()))
              .toList();
      List<Share> again = new ArrayList<>();
      var results = books.move(moves);
      for (int at = 0; at < results.size(); at++) {
        ApiError error = results.get(at).error();
        if (error != null && SPENT.contains(error.code())) {
          again.add(left.get(at));
        } else {
          answers.note("for a move to " + moves.get(at).to(), error);
        }
      }
      left = again;
    }
    answers.requireDone();
  }

  /** Otherwise the first accounts would be paid in full, and the last not at all. */
  private void requireFunds(List<Share> shares) throws IOException {
    Map<String, BigDecimal> lacking = new TreeMap<>();
    shares.forEach(one -> lacking.merge(one.asset(), one.amount(), BigDecimal::add));
    balances().forEach((asset, held) -> lacking.merge(asset, held.negate(), BigDecimal::add));
    for (var one : lacking.entrySet()) {
      if (one.getValue().signum() > 0) {
        throw new IOException(
            "%s at %s lacks %s %s of what it owes the accounts; its statement shows why"
                .formatted(account, books.ledger(), one.getValue().toPlainString(), one.getKey()));
      }
    }
  }

  static void open(Books books, List<String> accounts) throws IOException {
    Answers answers = new Answers(books);
    List<? extends ItemResult<?>> results = books.open(accounts);
    for (int at = 0; at < results.size(); at++) {
      answers.note("to open " + accounts.get(at), results.get(at).error());
    }
    answers.requireDone();
  }

  static Set<String> assetsHeldAfter(List<Posting> postings) {
    Map<String, BigDecimal> sums = new TreeMap<>();
    postings.forEach(one -> sums.merge(one.asset(), one.amount(), BigDecimal::add));
    sums.values().removeIf(sum -> sum.signum() == 0);
    return new TreeSet<>(sums.keySet());
  }
}

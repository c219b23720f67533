package org.tidewater.cli.leave;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import javax.xml.xpath.XPathExpressionException;
import javax.xml.xpath.XPathFactory;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.client.BalanceRequest;
import org.tidewater.api.client.InstructionFilter;
import org.tidewater.api.client.LedgerClient;
import org.tidewater.api.client.StatementRequest;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.Approval;
import org.tidewater.api.json.BalancePage;
import org.tidewater.api.json.Condition;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.CorporateAction;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionState;
import org.tidewater.api.json.ItemResult;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.MoveRequest;
import org.tidewater.api.json.OpenAccount;
import org.tidewater.api.json.Receipt;
import org.tidewater.api.json.Statement;
import org.tidewater.ledger.command.AccountPath;
import org.xml.sax.InputSource;

/** Reaches a ledger through its API. */
record ApiAccess(LedgerClient api, String client) implements LedgerAccess {
  /** A call gives up on what is put off once its timeout has passed, so none may be long. */
  private static final int ITEMS_A_CALL = 10_000;

  static ApiAccess of(LedgerClient api) {
    return new ApiAccess(api, api.credentials().whoAmI().join().client());
  }

  @Override
  public String ledger() {
    return api.ledger();
  }

  @Override
  public Holdings holdings(@Nullable String top, Consistency consistency) throws IOException {
    BalanceRequest all =
        BalanceRequest.TOTALS.withAccount(top).withLevels(AccountPath.MAX_SEGMENTS);
    BalancePage page;
    try {
      page = api.snapshots().balances(consistency == Consistency.FRESH ? all : all.asItStands());
    } catch (CompletionException e) {
      ApiError error = ApiException.errorOf(e);
      if (error == null || error.code() != ErrorCode.UNKNOWN_ACCOUNT) {
        throw e;
      }
      return Holdings.NONE;
    }
    List<String> accounts = new ArrayList<>();
    List<Position> positions = new ArrayList<>();
    // A page lists only what is under its top.
    boolean isLeaf = top != null && page.accounts().isEmpty();
    for (BalancePage.Account one :
        isLeaf
            ? List.of(new BalancePage.Account(requireNonNull(top), true, page.totals(), null))
            : page.accounts()) {
      if (one.leaf()) {
        accounts.add(one.account());
        one.holdings().stream()
            .map(held -> new Position(one.account(), held.asset(), new BigDecimal(held.balance())))
            .filter(position -> position.amount().signum() != 0)
            .forEach(positions::add);
      }
    }
    return new Holdings(accounts, positions);
  }

  @Override
  public List<Posting> postings(String account, Consistency consistency) throws IOException {
    var request =
        new StatementRequest(account, null, null, null, Statement.Format.JSON, consistency);
    Statement statement;
    try (InputStream body = api.history().statement(request).join()) {
      statement = Json.MAPPER.readValue(body, Statement.class);
    }
    List<Posting> all = new ArrayList<>();
    statement
        .opening()
        .forEach(one -> all.add(new Posting("", one.asset(), new BigDecimal(one.balance()))));
    for (Statement.Movement one : statement.movements()) {
      String reference = client.equals(one.client()) ? requireNonNull(one.reference()) : "";
      all.add(new Posting(reference, one.asset(), new BigDecimal(one.amount())));
    }
    return all;
  }

  @Override
  public List<Open> instructions(@Nullable String account, Consistency consistency)
      throws IOException {
    var filter = new InstructionFilter(Set.of(), account, null, null, null);
    return api.snapshots().instructions(filter, consistency).instructions().stream()
        .map(ApiAccess::summary)
        .toList();
  }

  static Open summary(InstructionState one) {
    String ticket =
        one.ticket() != null ? one.ticket() : requireNonNull(one.instruction()).ticket();
    return new Open(one.client(), one.reference(), one.status(), ticket);
  }

  @Override
  public Optional<String> anyPending(Consistency consistency) throws IOException {
    try (InputStream body = api.snapshots().pending(null, consistency).join()) {
      String first =
          XPathFactory.newDefaultInstance()
              .newXPath()
              .evaluate("//*[local-name()='AcctOwnrTxId']", new InputSource(body));
      return first.isEmpty() ? Optional.empty() : Optional.of(first);
    } catch (XPathExpressionException e) {
      throw new IOException("what is pending at " + ledger() + " did not arrive whole", e);
    }
  }

  @Override
  public boolean hearsActions() {
    return requireNonNull(api.operator().freshCondition().join().hearsActions());
  }

  @Override
  public boolean reachesDepository() {
    try {
      var _ = api.corporateActions().list(null, Consistency.FRESH).join();
      return true;
    } catch (CompletionException e) {
      if (e.getCause() instanceof ApiException no && no.error().code() == ErrorCode.NOT_FRESH) {
        return false;
      }
      throw e;
    }
  }

  @Override
  public Room room() {
    Condition now = api.operator().freshCondition().join();
    return new Room(now.ledger(), now.limits(), requireNonNull(now.used()));
  }

  @Override
  public List<String> unapproved() {
    List<String> all = new ArrayList<>();
    String cursor = null;
    do {
      Approval.Page page = api.approvals().waiting(cursor).join();
      page.approvals().stream()
          .filter(one -> client.equals(one.client()))
          .forEach(one -> all.add(requireNonNullElse(one.reference(), "")));
      cursor = page.next();
    } while (cursor != null);
    return all;
  }

  @Override
  public List<CorporateAction> corporateActions() {
    List<CorporateAction> all = new ArrayList<>();
    String cursor = null;
    do {
      // It follows a fresh read of the condition. A SYNC would show the parent each step's length.
      CorporateAction.Page page =
          api.corporateActions().list(cursor, Consistency.AS_IT_STANDS).join();
      all.addAll(page.actions());
      cursor = page.next();
    } while (cursor != null);
    return all;
  }

  @Override
  public List<ItemResult<OpenAccount>> open(List<String> accounts) {
    return inCalls(accounts, api::open);
  }

  @Override
  public List<ItemResult<Receipt>> move(List<MoveRequest> moves) {
    return inCalls(moves, api::move);
  }

  @Override
  public List<ItemResult<Receipt>> instruct(List<InstructionRequest> instructions) {
    return api.instruct(instructions).join();
  }

  @Override
  public void cancel(String reference) {
    api.cancel(reference).join();
  }

  /** The results end with the first call in which something was put off. */
  private static <I, R> List<ItemResult<R>> inCalls(
      List<I> items, Function<List<I>, CompletableFuture<List<ItemResult<R>>>> call) {
    List<ItemResult<R>> all = new ArrayList<>();
    for (boolean goesOn = true; goesOn && all.size() < items.size(); ) {
      int end = Math.min(items.size(), all.size() + ITEMS_A_CALL);
      List<ItemResult<R>> some = call.apply(items.subList(all.size(), end)).join();
      all.addAll(some);
      goesOn = some.stream().noneMatch(one -> one.error() != null && one.error().retry());
    }
    return all;
  }
}

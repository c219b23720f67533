package org.tidewater.server.http.control;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.Consistency;
import org.tidewater.api.json.CorporateAction;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.Wire;
import org.tidewater.api.text.Decimals;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.CorporateAction.Confirm;
import org.tidewater.ledger.command.CorporateAction.Correct;
import org.tidewater.ledger.command.CorporateAction.Pay;
import org.tidewater.ledger.command.CorporateAction.Tried;
import org.tidewater.ledger.command.CorporateAction.Unread;
import org.tidewater.ledger.command.CorporateAction.Withdraw;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Revision;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.view.ActionView;
import org.tidewater.ledger.view.BalanceQuery;
import org.tidewater.ledger.view.Balances;
import org.tidewater.ledger.view.MarketClaim;
import org.tidewater.protocol.value.ActionId;
import org.tidewater.protocol.value.ActionTerms;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.server.http.connection.Reply;
import org.tidewater.server.http.read.ReadEndpoints;
import org.tidewater.server.http.route.Request;
import org.tidewater.server.http.write.Write;
import org.tidewater.server.translate.CorporateViews;
import org.tidewater.server.translate.Documents;
import org.tidewater.server.translate.Fields;
import org.tidewater.server.translate.Orders;
import org.tidewater.server.translate.Refusals;

/** Shows corporate actions and what each account is owed, and takes operators' words on them. */
public record CorporateEndpoints(Request request, Reply reply) {
  /** Each action's view visits the ledger's children. */
  private static final int MOST_ACTIONS = 100;

  private static final int MOST_ROWS = 1_000;

  public void list() {
    ActionId only = request.parameter("id", ActionId::of);
    ActionId after = request.parameter("cursor", ActionId::of);
    int limit = Math.min(request.pageSize(), MOST_ACTIONS);
    show(
        true,
        books -> {
          List<ActionView> found =
              only != null
                  ? List.of(find(books, only))
                  : books.corporateActions().list(after, limit + 1);
          long nowMillis = request.caller().replica().agreedMillis();
          AccountPath top = viewer().top();
          Function<ActionId, ActionView.Status> own =
              top == null ? null : books.corporateActions().statusWithin(top);
          return new CorporateAction.Page(
              found.stream()
                  .limit(limit)
                  .map(one ->
                      CorporateViews.view(
                          one,
                          own == null ? one.status() : own.apply(one.terms().id()),
                          viewer(),
                          nowMillis))
                  .toList(),
              found.size() > limit ? found.get(limit - 1).terms().id().toString() : null,
              request.consistency());
        });
  }

  public void entitlements() {
    ActionId id = askedId();
    AccountPath top =
        request.caller().confine("account", request.parameter("account", AccountPath::new));
    AccountPath after = request.parameter("cursor", AccountPath::new);
    int limit = Math.min(request.pageSize(), MOST_ROWS);
    show(
        after == null,
        books -> {
          ActionView action = find(books, id);
          requireSound(books, top, action.terms().security());
          ActionView.Entitlements page =
              books.corporateActions().entitlements(id, top, after, limit);
          if (page == null) {
            throw action.status() == ActionView.Status.WITHDRAWN
                ? new ApiException(Refusals.of(Refusal.ACTION_WITHDRAWN, Field.ACTION))
                : new ApiException(
                    ErrorCode.PERIOD_NOT_KEPT,
                    "id",
                    "positions are kept for 31 days after the payment; a statement shows what was paid");
          }
          return new CorporateAction.Entitlements(
              CorporateViews.terms(action, viewer()),
              action.isUnconfirmed() ? true : null,
              page.rows().stream().map(row -> CorporateViews.view(row, action.terms())).toList(),
              page.next() == null ? null : page.next().value(),
              request.consistency());
        });
  }

  /**
   * Positions are no surer than balances, so a fresh read of them fails when one of those would.
   */
  private void requireSound(LedgerReader books, @Nullable AccountPath top, Asset security) {
    if (request.consistency() == Consistency.FRESH
        && books.balances(new BalanceQuery(top, null, security, 0, null, 1))
            instanceof Balances.Refused(Refusal reason)) {
      boolean isOwnTop = reason == Refusal.UNKNOWN_ACCOUNT && Objects.equals(top, viewer().top());
      if (!isOwnTop) {
        throw new ApiException(
            Refusals.of(reason, reason == Refusal.UNKNOWN_ACCOUNT ? Field.ACCOUNT : Field.NONE));
      }
    }
  }

  /** A desk sees those of the clients whose events it may read. */
  public void claims() {
    ActionId id = askedId();
    MarketClaim.Place from = request.parameter("cursor", CorporateEndpoints::placeOf);
    int limit = Math.min(request.pageSize(), MOST_ROWS);
    Function<LedgerReader, Object> view =
        books -> {
          ActionView action = find(books, id);
          MarketClaim.Page page =
              books
                  .marketClaims()
                  .page(id, client -> request.caller().mayFollow(client, books), from, limit);
          if (page == null) {
            throw new ApiException(
                ErrorCode.UNAVAILABLE,
                null,
                "the ledger is still going through its earlier trades");
          }
          return new CorporateAction.Claims(
              CorporateViews.terms(action, viewer()),
              page.claims().stream()
                  .flatMap(one -> CorporateViews.view(one, action.terms()))
                  .toList(),
              page.next() == null ? null : cursorOf(page.next()),
              request.consistency());
        };
    show(from == null, view);
  }

  private static String cursorOf(MarketClaim.Place next) {
    String key = next.number() + "\n" + next.share() + "\n" + next.client().value();
    return Base64.getUrlEncoder().withoutPadding().encodeToString(key.getBytes(UTF_8));
  }

  private static MarketClaim.Place placeOf(String cursor) {
    String key = new String(Base64.getUrlDecoder().decode(cursor), UTF_8);
    if (!key.matches("\\d{1,18}\n\\d{1,9}\n.+")) {
      throw new IllegalArgumentException("this is no page's next");
    }
    String[] fields = key.split("\n", 3);
    return new MarketClaim.Place(
        new ClientId(fields[2]), Long.parseLong(fields[0]), Integer.parseInt(fields[1]));
  }

  public void announce(ByteBuf body) {
    CorporateAction.Terms terms = Documents.read(CorporateAction.Terms.class, body);
    submit(books -> {
      try {
        return CorporateViews.announcement(terms, books.rulebook());
      } catch (ApiException e) {
        if (e.error().code() != ErrorCode.NOT_A_BUSINESS_DAY) {
          throw e;
        }
        return new Unread(
            CorporateViews.id(terms.id()),
            "record_date".equals(e.error().field()) ? Field.RECORD_TIME : Field.PAYMENT_DATE,
            books.rulebook().calendarEdition());
      }
    });
  }

  public void withdraw(ByteBuf body) {
    ActionId id = CorporateViews.id(Documents.read(CorporateAction.Id.class, body).id());
    write(new Withdraw(id));
  }

  public void pay(ByteBuf body) {
    CorporateAction.Payment given = Documents.read(CorporateAction.Payment.class, body);
    ActionId id = CorporateViews.id(given.id());
    submit(
        id,
        terms -> {
          Asset currency = terms.currency();
          return new Pay(
              id,
              Fields.required("total", given.total(), text -> Decimals.parse(currency, text))
                  .units());
        });
  }

  public void correct(ByteBuf body) {
    CorporateAction.Correction given = Documents.read(CorporateAction.Correction.class, body);
    ActionId id = CorporateViews.id(given.id());
    AccountPath account = Orders.account("account", given.account());
    Revision seen = request.revision(Field.ACTION_REVISION);
    submit(
        id,
        terms -> {
          Asset security = terms.security();
          Amount position =
              Fields.required("position", given.position(), text -> Decimals.parse(security, text));
          return new Correct(id, account, position, seen);
        });
  }

  public void confirm(ByteBuf body) {
    ActionId id = CorporateViews.id(Documents.read(CorporateAction.Id.class, body).id());
    write(new Confirm(id, request.revision(Field.ACTION_REVISION)));
  }

  /** For a word whose figure is read by the action's terms. */
  private void submit(
      ActionId id, Function<ActionTerms, org.tidewater.ledger.command.CorporateAction> word) {
    submit(books -> {
      ActionView action = books.corporateActions().find(id);
      return action == null ? new Unread(id, Field.ACTION, 0) : word.apply(action.terms());
    });
  }

  /** A replica that was behind would read a date by an old calendar, or know no such action. */
  private void submit(Function<LedgerReader, org.tidewater.ledger.command.CorporateAction> word) {
    ReadEndpoints.fresh(request.caller(), word, reply, this::write);
  }

  private void write(org.tidewater.ledger.command.CorporateAction word) {
    long afterRefusal = request.number(Wire.AFTER_REFUSAL, 0, Long.MAX_VALUE, 0);
    Write.submit(request.caller(), new Tried(request.caller().client(), afterRefusal, word), reply);
  }

  /**
   * Only the first page of accounts or trades asks the parent, which could otherwise count them.
   */
  private void show(boolean asksParent, Function<LedgerReader, Object> view) {
    if (request.consistency() == Consistency.AS_IT_STANDS) {
      ReadEndpoints.asItStands(request.caller(), view, reply, reply::ok);
    } else if (asksParent) {
      ReadEndpoints.withNotices(request.caller(), view, reply, reply::ok);
    } else {
      ReadEndpoints.fresh(request.caller(), view, reply, reply::ok);
    }
  }

  private ActionId askedId() {
    return CorporateViews.id(request.parameter("id", Function.identity()));
  }

  private Subtree viewer() {
    return request.caller().subtree();
  }

  private static ActionView find(LedgerReader books, ActionId id) {
    ActionView found = books.corporateActions().find(id);
    if (found == null) {
      throw new ApiException(Refusals.of(Refusal.UNKNOWN_ACTION, Field.ACTION));
    }
    return found;
  }
}

package org.tidewater.server.http.read;

import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.BalancePage;
import org.tidewater.api.json.Consistency;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.view.AssetBand;
import org.tidewater.ledger.view.BalanceQuery;
import org.tidewater.ledger.view.Balances;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Tree;
import org.tidewater.server.http.caller.Caller;
import org.tidewater.server.http.connection.Reply;
import org.tidewater.server.http.route.Request;
import org.tidewater.server.translate.Fields;
import org.tidewater.server.translate.LedgerViews;
import org.tidewater.server.translate.Refusals;

/**
 * What reads of balances and of locks have in common: which holdings, and how fresh.
 *
 * @param account inside the caller's sub-tree, and null only for the whole ledger
 */
public record BookRead(
    Caller caller,
    @Nullable AccountPath account,
    @Nullable Tree tree,
    @Nullable Asset asset,
    Consistency consistency) {
  private static final Balances.Page NOTHING =
      new Balances.Page(List.of(), List.of(), Map.of(), null, AssetBand.ALL);

  public BookRead {
    if (tree != null && asset != null && asset.tree() != tree) {
      throw Fields.invalid("tree", "the asset is in the other tree");
    }
  }

  public BookRead(Request request) {
    this(
        request.caller(),
        request.caller().confine("account", request.parameter("account", AccountPath::new)),
        request.choice("tree", Tree.values()),
        request.parameter("asset", request.caller()::asset),
        request.consistency());
  }

  /** The trees on whose settlements a fresh answer depends. */
  public Set<Tree> trees() {
    Tree only = asset != null ? asset.tree() : tree;
    return only == null ? EnumSet.allOf(Tree.class) : EnumSet.of(only);
  }

  BalanceQuery withConsistency(BalanceQuery query) {
    return consistency == Consistency.FRESH ? query : query.asItStands();
  }

  /** The ledger's answer as the API shows it, or else its refusal as an {@link ApiException}. */
  BalancePage page(BalanceQuery query, Balances answer) {
    Subtree viewer = caller.subtree();
    return switch (answer) {
      case Balances.Page page -> LedgerViews.balances(page, consistency, viewer);
      case Balances.InDoubt(Balances.Page page) -> page(query, page).markedInDoubt();
      case Balances.Refused(Refusal reason) when reason != Refusal.UNKNOWN_ACCOUNT ->
          throw new ApiException(Refusals.of(reason, Field.NONE));
      // A desk that has opened no account yet holds nothing, as a new ledger does.
      case Balances.Refused _ when Objects.equals(query.account(), viewer.top()) ->
          LedgerViews.balances(NOTHING, consistency, viewer);
      case Balances.Refused(Refusal reason) ->
          throw new ApiException(Refusals.of(reason, Field.ACCOUNT));
    };
  }

  /** Takes one snapshot of all that is asked for. Any thread may then turn it into the answer. */
  void all(int levels, Reply reply, Consumer<Supplier<BalancePage>> next) {
    BalanceQuery query = new BalanceQuery(account, tree, asset, levels, null, Integer.MAX_VALUE);
    run(
        ledger -> ledger.allBalances(withConsistency(query)),
        reply,
        snapshot -> next.accept(() -> page(query, snapshot.get())));
  }

  public <T> void run(Function<LedgerReader, T> query, Reply reply, Consumer<T> then) {
    Consumer<T> next =
        answer -> {
          // A replica that was behind looked under the wrong decimals.
          if (asset != null && !asset.equals(caller.instruments().resolve(asset))) {
            throw new ApiException(Refusals.of(Refusal.JUST_LISTED, Field.ASSET));
          }
          then.accept(answer);
        };
    switch (consistency) {
      case FRESH -> ReadEndpoints.fresh(caller, trees(), query, reply, next);
      case AS_IT_STANDS -> ReadEndpoints.asItStands(caller, query, reply, next);
    }
  }
}

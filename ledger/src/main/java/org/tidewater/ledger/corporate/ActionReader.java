package org.tidewater.ledger.corporate;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Account;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.view.ActionView;
import org.tidewater.ledger.view.ActionView.Wait;
import org.tidewater.protocol.value.ActionId;
import org.tidewater.protocol.value.ActionStage;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Vouchers;

/**
 * What may be asked about corporate actions, on the ledger's own thread. Nothing here changes it.
 */
public final class ActionReader {
  /** One page of entitlements looks at no more accounts than this. */
  private static final int MOST_SCANNED = 10_000;

  private final Context context;
  private final Book book;
  private final Register register;
  private final Notices notices;
  private final Depository depository;
  private final Payout payout;
  private final Till till;
  private final Certainty certainty;

  ActionReader(
      Context context,
      Book book,
      Register register,
      Notices notices,
      Depository depository,
      Payout payout,
      Till till,
      Certainty certainty) {
    this.context = context;
    this.book = book;
    this.register = register;
    this.notices = notices;
    this.depository = depository;
    this.payout = payout;
    this.till = till;
    this.certainty = certainty;
  }

  /** Up to {@code limit} actions in order of id, past {@code after}. */
  public List<ActionView> list(@Nullable ActionId after, int limit) {
    return (after == null ? register.all() : register.all().tailMap(after, false))
        .values().stream().limit(limit).map(this::viewOf).toList();
  }

  public @Nullable ActionView find(ActionId id) {
    Distribution one = register.find(id);
    return one == null ? null : viewOf(one);
  }

  /**
   * Each action's status for the accounts within {@code top}. The ledger's own status would tell a
   * desk that holds nothing whether another desk does.
   */
  public Function<ActionId, ActionView.Status> statusWithin(AccountPath top) {
    List<Account> accounts = new ArrayList<>();
    return id -> {
      Distribution one = requireNonNull(register.find(id));
      if (one.stage() != ActionStage.DUE || one.pass == Distribution.Pass.DONE) {
        return statusOf(one, true);
      }
      if (accounts.isEmpty()) {
        book.paths(top, null, MOST_SCANNED).forEach(path -> accounts.add(book.get(path)));
      }
      return statusOf(
          one,
          accounts.size() < MOST_SCANNED
              && !certainty.mayHideAPosition(one)
              && accounts.stream().allMatch(account -> one.positions().of(account) == 0));
    };
  }

  /** The security in which that action's proceeds go down the tree. */
  public @Nullable Asset voucherOf(ActionId id) {
    Distribution one = register.find(id);
    return one == null ? null : one.voucher();
  }

  /** Where proceeds wait. Null until an action has been heard of. */
  public @Nullable AccountPath income() {
    return till.isOpen() ? till.incomePath() : null;
  }

  private ActionView viewOf(Distribution one) {
    long position =
        one.toldPosition != Distribution.UNTOLD
            ? one.toldPosition
            : one.positions != null ? one.positions.sum() : 0;
    boolean isPaying = one.stage() == ActionStage.DUE && !one.hasEnded();
    Link payer = context.config().role().isRoot() ? depository.payerOf(one) : null;
    return new ActionView(
        one.terms(),
        statusOf(one, one.hasEnded()),
        certainty.isUnconfirmed(one),
        position,
        one.hasEnded() ? one.paid : one.terms().proceedsOf(position),
        one.paid,
        unsold(one, payer),
        whyWaiting(one),
        notices.children().stream()
            .map(Link::neighbour)
            .filter(child -> isPaying && !one.hasPaid(child))
            .toList(),
        payer == null ? null : payer.neighbour(),
        one.revision);
  }

  private @Nullable Long unsold(Distribution one, @Nullable Link payer) {
    if (one.stage() != ActionStage.DUE || !Vouchers.isOne(till.paidIn(one))) {
      return null;
    }
    return notices.children().stream()
        .filter(child -> !child.equals(payer))
        .mapToLong(child -> book.omnibusOf(child.neighbour()).balance(one.voucher()))
        .sum();
  }

  private static ActionView.Status statusOf(Distribution one, boolean isPaid) {
    return switch (one.stage()) {
      case ANNOUNCED -> ActionView.Status.ANNOUNCED;
      case RECORDED -> ActionView.Status.RECORDED;
      case WITHDRAWN -> ActionView.Status.WITHDRAWN;
      case DUE -> isPaid ? ActionView.Status.PAID : ActionView.Status.DUE;
    };
  }

  private @Nullable Wait whyWaiting(Distribution one) {
    if (one.hasEnded() || one.stage() == ActionStage.ANNOUNCED) {
      return null;
    } else if (payout.hasProceeds(one)) {
      return payout.whyWaiting(one);
    } else if (context.config().role().isRoot() && !one.isApproved) {
      return Wait.APPROVAL;
    }
    return certainty.isUnconfirmed(one) && one.positions().sum() != 0
        ? Wait.CONFIRMATION
        : Wait.PROCEEDS;
  }

  /**
   * Up to {@code limit} accounts that have a position: within {@code top}, and past {@code after}.
   * Null if the action is unknown or withdrawn, or was paid over 31 days ago.
   */
  public ActionView.@Nullable Entitlements entitlements(
      ActionId id, @Nullable AccountPath top, @Nullable AccountPath after, int limit) {
    Distribution one = register.find(id);
    if (one == null || one.positions == null) {
      return null;
    }
    List<ActionView.Entitlement> rows = new ArrayList<>();
    List<AccountPath> paths = book.paths(top, after, MOST_SCANNED);
    for (AccountPath path : paths) {
      long position = one.positions().of(book.get(path));
      if (position != 0) {
        boolean isPaid = path.isOmnibus() ? one.hasPaid(path.child()) : payout.hasPassed(one, path);
        rows.add(
            new ActionView.Entitlement(
                path,
                position,
                one.terms().proceedsOf(position),
                one.terms().fractionOf(position),
                statusOf(one, isPaid)));
        if (rows.size() >= limit) {
          return new ActionView.Entitlements(rows, path);
        }
      }
    }
    return new ActionView.Entitlements(rows, paths.size() < MOST_SCANNED ? null : paths.getLast());
  }
}

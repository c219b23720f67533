package org.tidewater.ledger.access;

import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Approving;
import org.tidewater.ledger.command.ByName;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Control;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Grant;
import org.tidewater.ledger.command.Instruction;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Pooling;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result.Refused;
import org.tidewater.ledger.command.Rights;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.command.Subtree;

/**
 * Judges a signed request before anything else looks at it. No refusal here depends on what lies
 * outside the signer's sub-tree, so none shows whether an account or an instruction is there.
 */
public final class AccessCheck {
  private static final Refused FORBIDDEN = new Refused(Refusal.FORBIDDEN, Field.NONE);

  private final Credentials credentials;
  private final BiFunction<ClientId, Reference, @Nullable Instruction> lookUp;

  public AccessCheck(
      Credentials credentials, BiFunction<ClientId, Reference, @Nullable Instruction> lookUp) {
    this.credentials = credentials;
    this.lookUp = lookUp;
  }

  /** Why the request may not go on, or null if it may. */
  public @Nullable Refused check(Access.Signed signed) {
    Credentials.Issued issued = credentials.find(signed.signer());
    if (issued == null || issued.isRevoked()) {
      return new Refused(Refusal.REVOKED, Field.NONE);
    }
    Grant grant = issued.grant();
    if (grant.tokenMark() != signed.tokenMark()) {
      // The signer was revoked, and another credential has its name.
      return new Refused(Refusal.REVOKED, Field.NONE);
    }
    if (!grant.rights().include(Rights.TRADER)) {
      return FORBIDDEN;
    }
    return switch (signed.request()) {
      case Command.Open open -> check(grant.subtree(), open.account(), Field.ACCOUNT);
      case Command.Instruct instruct ->
          instruct.client().equals(grant.client()) ? check(grant, instruct) : FORBIDDEN;
      case Command.Claim(var instruct, _, _) ->
          instruct.client().equals(grant.client()) ? check(grant, instruct.order()) : FORBIDDEN;
      case Command.Invalid item -> item.client().equals(grant.client()) ? null : FORBIDDEN;
      case Command.TurnedAway item -> item.client().equals(grant.client()) ? null : FORBIDDEN;
      case Command.UseUp item -> item.client().equals(grant.client()) ? null : FORBIDDEN;
      case Command.Stamp item -> item.client().equals(grant.client()) ? null : FORBIDDEN;
      case Command.Provided own ->
          own.premises().client().equals(grant.client()) ? null : FORBIDDEN;
      case Command.Watch own -> own.client().equals(grant.client()) ? null : FORBIDDEN;
      case Control control -> check(grant.subtree(), control);
      case Approving.Decide _ -> null;
      default -> operatorsOnly(grant);
    };
  }

  private @Nullable Refused check(Subtree subtree, Control control) {
    Instruction target = lookUp.apply(control.client(), control.reference());
    // The messages that a pool still awaits may be for any of its client's accounts.
    return target != null
            && subtree.covers(target.order())
            && (!Pooling.isIncomplete(target.order())
                || subtree.covers(credentials.subtreeOf(control.client())))
        ? null
        : new Refused(Refusal.UNKNOWN_REFERENCE, Field.REFERENCE);
  }

  private @Nullable Refused check(Grant grant, Command.Instruct request) {
    Refused outside = check(grant, request.order());
    long allegement = allegementOf(request.order());
    if (outside != null || allegement == 0 || grant.subtree().isWhole()) {
      return outside;
    }
    // An allegement may be any desk's, and each answer about one would test a guess at its terms.
    Instruction accepted = lookUp.apply(request.client(), request.reference());
    return accepted != null && allegementOf(accepted.order()) == allegement
        ? null
        : new Refused(Refusal.ALLEGEMENT_FORBIDDEN, Field.ALLEGEMENT);
  }

  private static long allegementOf(Order order) {
    ByName byName = order instanceof Order.Settle settle ? settle.byName() : null;
    return byName == null ? 0 : byName.allegement();
  }

  private static @Nullable Refused check(Grant grant, Order order) {
    Subtree subtree = grant.subtree();
    return switch (order) {
      case Order.Settle settle -> {
        Refused securities = check(subtree, settle.securities(), Field.SECURITIES_ACCOUNT);
        yield securities != null ? securities : check(subtree, settle.cash(), Field.CASH_ACCOUNT);
      }
      case Order.Move move -> {
        Refused from = check(subtree, move.from(), Field.FROM);
        yield from != null ? from : check(subtree, move.to(), Field.TO);
      }
      case Order.Issue _, Order.Redeem _ -> operatorsOnly(grant);
    };
  }

  private static @Nullable Refused check(Subtree subtree, @Nullable Split split, Field field) {
    int place = subtree.firstOutside(split);
    return split == null || place < 0
        ? null
        : Refused.inSplit(Refusal.OUTSIDE_SUBTREE, field, split, place);
  }

  private static @Nullable Refused check(Subtree subtree, AccountPath account, Field field) {
    return subtree.covers(account) ? null : new Refused(Refusal.OUTSIDE_SUBTREE, field);
  }

  private static @Nullable Refused operatorsOnly(Grant grant) {
    return grant.rights() == Rights.OPERATOR ? null : FORBIDDEN;
  }
}

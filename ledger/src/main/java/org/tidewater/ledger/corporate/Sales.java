package org.tidewater.ledger.corporate;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.book.Book;
import org.tidewater.ledger.book.Cause;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Clearing;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.command.Settlement;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.rebuild.Rebuild;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Direction;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Vouchers;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Names each sale of vouchers, and finds those that lost books had made. No desk has a paper for
 * one, so its secret follows from how much had been sold before it, and each leg from the other.
 */
final class Sales {
  /** Whoever opens it, and is named by the depository, buys vouchers with what it holds. */
  static final AccountPath PAYING_AGENT = new AccountPath("paying-agent");

  private final Context context;
  private final Book book;
  private final Rebuild rebuild;
  private final Till till;

  /** Of each voucher, modulo 2^64. */
  private final Map<Asset, Long> sold = new TreeMap<>();

  /** The sides that have a leg in suspense, or one that is still sought. */
  private final Set<Stray> strays =
      new TreeSet<>(Comparator.comparing(Stray::hash).thenComparing(Stray::isSale));

  /** One side of a trade in vouchers. A paying ledger that holds a security is both. */
  private record Stray(HashLock hash, Leg vouchers, boolean isSale) {}

  Sales(Context context, Book book, Rebuild rebuild, Till till) {
    this.context = context;
    this.book = book;
    this.rebuild = rebuild;
    this.till = till;
  }

  /** Follows a posting of vouchers to {@code income}. */
  void posted(Asset voucher, long amount, Cause cause) {
    if (cause.kind() == Cause.Kind.TRADE && amount < 0) {
      sold.merge(voucher, -amount, Long::sum);
    }
  }

  Secret nextSecret(Asset voucher) {
    return secretAfter(sold.getOrDefault(voucher, 0L), voucher);
  }

  /** Bits for the next sale, which nobody outside can work out, even from its secret. */
  long draw(String purpose, Asset voucher) {
    return derive(purpose, sold.getOrDefault(voucher, 0L), voucher).word0();
  }

  private Secret secretAfter(long units, Asset voucher) {
    return derive("sale", units, voucher);
  }

  private Secret derive(String purpose, long units, Asset voucher) {
    ByteWriter subject = new ByteWriter().writeString(purpose).writeLong(units);
    voucher.write(subject);
    context.config().name().write(subject);
    return context.seals().derive(subject, context.hasher());
  }

  /** False while lost books may have made the next sale already, for whatever amount. */
  boolean isUnmade(Leg vouchers) {
    HashLock hash = context.hasher().hash(nextSecret(vouchers.asset()));
    Message.Seek seek = seekOf(hash, Direction.OUT, vouchers, Message.Seek.Knows.HASH);
    Message.Seek price = seekOf(hash, Direction.IN, priceOf(vouchers), Message.Seek.Knows.HASH);
    recogniseNext(vouchers.asset());
    if (strays.contains(new Stray(hash, vouchers, true))) {
      return false;
    }
    if (!isAnswered(seek)) {
      // The depository may have lost the amount too, and then only the cash can show it.
      var _ = rebuild.searches().seek(price);
      return false;
    }
    rebuild.searches().forget(seek);
    rebuild.searches().forget(price);
    return true;
  }

  private static Leg priceOf(Leg vouchers) {
    return new Leg(requireNonNull(Vouchers.currencyOf(vouchers.asset())), vouchers.amount());
  }

  private static Message.Seek seekOf(
      HashLock hash, Direction direction, Leg leg, Message.Seek.Knows knows) {
    return new Message.Seek(hash, direction, leg, Scope.NETWORK, /* isPatient= */ true, knows);
  }

  private boolean isAnswered(Message.Seek seek) {
    return !rebuild.searches().areNeeded() || rebuild.searches().seek(seek);
  }

  /** Only {@code income} sells vouchers, and only the paying agent buys them. */
  void noteInSuspense(HashLock hash) {
    for (Settlement leg : rebuild.suspense().legsUnder(hash)) {
      if (leg.kind() == Kind.TRADE && Vouchers.currencyOf(leg.leg().asset()) != null) {
        strays.add(new Stray(hash, leg.leg(), leg.isDebit()));
      }
    }
  }

  /** The cash of a sale may come first, even before the vouchers have been credited again. */
  private void recogniseNext(Asset voucher) {
    for (long units = sold.getOrDefault(voucher, 0L); ; ) {
      HashLock hash = context.hasher().hash(secretAfter(units, voucher));
      List<Settlement> legs = rebuild.suspense().legsUnder(hash);
      if (legs.isEmpty()) {
        return;
      }
      Amount amount = legs.getFirst().leg().amount();
      strays.add(new Stray(hash, new Leg(voucher, amount), true));
      units += amount.units();
    }
  }

  /** Books the trades in vouchers that are in suspense. False while a leg is sought or unfunded. */
  boolean placeStrays(List<Distribution> open) {
    if (rebuild.suspense().wasEverUsed()) {
      open.stream().map(Distribution::voucher).distinct().forEach(this::recogniseNext);
    }
    for (Stray stray : List.copyOf(strays)) {
      HashLock hash = stray.hash();
      Leg cash = priceOf(stray.vouchers());
      Message.Seek.Knows all = Message.Seek.Knows.HASH_AND_AMOUNT;
      List<Message.Seek> seeks =
          List.of(
              seekOf(hash, Direction.OUT, stray.isSale() ? stray.vouchers() : cash, all),
              seekOf(hash, Direction.IN, stray.isSale() ? cash : stray.vouchers(), all));
      boolean isWhole = true;
      for (Message.Seek seek : seeks) {
        isWhole &= isHere(seek) || isAnswered(seek);
      }
      boolean isPlaced =
          place(
              hash,
              leg ->
                  Vouchers.isOne(leg.leg().asset()) == leg.isDebit()
                      ? till.incomePath()
                      : PAYING_AGENT);
      if (isWhole && isPlaced) {
        seeks.forEach(rebuild.searches()::forget);
        strays.remove(stray);
      }
    }
    return strays.isEmpty();
  }

  /** At the depository: only one child buys each voucher. False while that cannot be told. */
  boolean handDownPurchases(Function<Asset, @Nullable Link> payers) {
    for (Stray stray : List.copyOf(strays)) {
      HashLock hash = stray.hash();
      Leg leg = stray.vouchers();
      Link payer = payers.apply(leg.asset());
      if (rebuild.suspense().find(hash, Direction.IN, leg) == null) {
        strays.remove(stray);
      } else if (payer != null && !rebuild.isAbsent(payer.neighbour())) {
        AccountPath omnibus = AccountPath.omnibusOf(payer.neighbour());
        var _ = rebuild.clear(new Clearing.Allocate(hash, leg.asset(), Direction.IN, omnibus));
      }
    }
    return strays.isEmpty();
  }

  private boolean isHere(Message.Seek seek) {
    return rebuild.suspense().legsUnder(seek.hash()).stream()
        .anyMatch(leg -> leg.direction() == seek.direction() && leg.leg().equals(seek.leg()));
  }

  /** Allocates what is in suspense under a hash, as an operator would. False if some is left. */
  boolean place(HashLock hash, Function<Settlement, AccountPath> owner) {
    boolean isPlaced = true;
    for (Settlement leg : rebuild.suspense().legsUnder(hash)) {
      if (rebuild.suspense().find(hash, leg.direction(), leg.leg()) != null) {
        AccountPath account = owner.apply(leg);
        var _ = book.open(account, Integer.MAX_VALUE); // Its opening may be lost too.
        isPlaced &=
            rebuild.clear(new Clearing.Allocate(hash, leg.leg().asset(), leg.direction(), account))
                instanceof Result.Done;
      }
    }
    return isPlaced;
  }

  void write(ByteWriter out) {
    out.writeList(sold.entrySet(), (one, _) -> one.getKey().write(out.writeLong(one.getValue())));
    out.writeList(
        strays,
        (one, _) -> {
          one.hash().write(out);
          one.vouchers().write(out);
          out.writeBoolean(one.isSale());
        });
  }

  void restore(ByteReader in) {
    for (int left = in.readCount(); left > 0; left--) {
      long units = in.readLong();
      sold.put(Asset.read(in), units);
    }
    strays.addAll(in.readList(_ -> new Stray(HashLock.read(in), Leg.read(in), in.readBoolean())));
  }
}

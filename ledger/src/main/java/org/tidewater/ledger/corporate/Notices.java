package org.tidewater.ledger.corporate;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.config.Branch;
import org.tidewater.ledger.config.Role;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.link.Links;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.message.MessageCodec;
import org.tidewater.protocol.value.ActionId;
import org.tidewater.protocol.value.ActionStage;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Dialect;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/**
 * Keeps every child told of each corporate action. A notice is passed on in the entry that takes
 * it, so it is ahead of every settlement from after its record time. Hearing one again does no
 * harm.
 */
final class Notices {
  private static final int SHOWN_BYTES = 256;

  private final Context context;
  private final Links links;
  private final Register register;
  private final Supplier<List<Link>> children;

  /** The children that have been sent all. */
  private final NavigableSet<LedgerName> told = new TreeSet<>();

  /** What a child has shown, and only the depository can check: it may have lost these. */
  private final Map<LedgerName, Map<ActionId, Message.Notice>> shown = new TreeMap<>();

  Notices(Context context, Links links, Register register, Supplier<List<Link>> children) {
    this.context = context;
    this.links = links;
    this.register = register;
    this.children = children;
  }

  List<Link> children() {
    return children.get();
  }

  @Nullable Link parent() {
    Branch branch = context.config().securities();
    return branch == null || branch.parent() == null ? null : links.get(branch.parent());
  }

  /** Whether messages of corporate actions may be sent on it now. */
  boolean carries(Link link) {
    return link.state() == Link.State.OPEN
        && context.levels().with(link.neighbour()) >= Dialect.THIRD_LEVEL;
  }

  boolean hasTold(Link child) {
    return told.contains(child.neighbour()) && carries(child);
  }

  /** Takes the depository's word, unless it is no news. {@code tells} is false in a rebuild. */
  @Nullable Distribution take(Message.Notice notice, boolean tells) {
    Distribution one = register.find(notice.terms().id());
    if (one != null && !tells && parent() == null && showsAnotherTime(notice, one)) {
      return takeAnotherTime(notice, one);
    } else if (one == null ? register.wasForgotten(notice.terms()) : !isNews(notice, one)) {
      return null;
    }
    if (one == null || !one.terms().equals(notice.terms()) || one.hasEnded()) {
      one = register.begin(notice);
    }
    one.notice = notice;
    if (notice.stage() == ActionStage.WITHDRAWN) {
      register.end(one);
    }
    if (tells) {
      tell(notice);
    }
    return one;
  }

  private static boolean showsAnotherTime(Message.Notice notice, Distribution known) {
    return known.stage() == ActionStage.ANNOUNCED
        && notice.stage() == ActionStage.ANNOUNCED
        && !known.terms().equals(notice.terms())
        && (Depository.isMoved(known.terms(), notice.terms())
            || Depository.isMoved(notice.terms(), known.terms()));
  }

  /**
   * A depository that is being rebuilt has lost a change of the calendar, unless this child has
   * missed one. No seal says which, so an operator must. Where children differ, the later time
   * wins.
   */
  private Distribution takeAnotherTime(Message.Notice notice, Distribution known) {
    if (known.doubtsSettlements() && notice.terms().recordMillis() < known.terms().recordMillis()) {
      return known;
    }
    Distribution one = register.begin(notice);
    one.doubt(Distribution.Doubt.SETTLEMENTS);
    return one;
  }

  /** At the depository: these terms take the place of the announced ones, here and below. */
  Distribution replace(Message.Notice notice, Distribution known) {
    Distribution one = register.begin(notice);
    one.doubt(known.doubt);
    tell(notice);
    return one;
  }

  private void tell(Message.Notice notice) {
    for (Link child : children()) {
      if (hasTold(child)) {
        child.send(notice);
      } else {
        catchUp(child);
      }
    }
  }

  /** A depository may give an id again if it has lost that action, or runs 0.6.0. */
  private boolean isNews(Message.Notice notice, Distribution known) {
    boolean isPaidByAnother =
        known.stage() == ActionStage.DUE
            && notice.stage() == ActionStage.DUE
            && notice.series() != known.notice.series();
    if (known.terms().equals(notice.terms()) && !isPaidByAnother) {
      return notice.stage().isAfter(known.stage());
    } else if (known.stage() == ActionStage.ANNOUNCED
        && notice.stage() != ActionStage.ANNOUNCED
        && Depository.isMoved(known.terms(), notice.terms())) {
      return true; // These books have lost the change of the calendar.
    }
    boolean isLongPaid =
        known.positions == null && notice.terms().recordMillis() > known.terms().recordMillis();
    boolean givesWay = (known.stage() != ActionStage.DUE || isLongPaid) && parent() != null;
    if (!givesWay && (notice.stage() == ActionStage.DUE || parent() != null)) {
      register.dispute(known.voucher(), notice.voucher());
    }
    return givesWay;
  }

  /** Sends all to a child that lacks some. A link that is idle has yet to say what it speaks. */
  void catchUp(Link child) {
    if (register.all().isEmpty() || child.state() != Link.State.OPEN || hasTold(child)) {
      return;
    } else if (!carries(child)) {
      told.remove(child.neighbour());
      context.levels().tellOne(child.neighbour(), true, (_, speaks) -> child.send(speaks));
      return;
    }
    told.add(child.neighbour());
    for (Distribution one : register.all().values()) {
      child.send(one.notice);
      if (one.stage() == ActionStage.DUE
          && (one.hasEnded() || one.children.containsKey(child.neighbour()))) {
        sendProceeds(one, child);
      }
    }
  }

  void sendProceeds(Distribution one, Link child) {
    long position = one.children.getOrDefault(child.neighbour(), 0L);
    child.send(
        new Message.Proceeds(
            one.id(),
            new Amount(position),
            context.config().role() == Role.INSTITUTION
                ? secretOf(one, child.neighbour())
                : Message.Proceeds.IN_VOUCHERS));
  }

  /** That of the transfer which pays a fund. Rebuilt books give the same, and so know that leg. */
  Secret secretOf(Distribution one, LedgerName fund) {
    ByteWriter subject = new ByteWriter().writeString("fund");
    one.terms().write(subject);
    fund.write(subject);
    return context.seals().derive(subject, context.hasher());
  }

  /** That link may have lost messages. */
  void forget(LedgerName neighbour) {
    told.remove(neighbour);
  }

  void noteShown(LedgerName child, Message.Notice notice) {
    if (isUnknown(notice)) {
      Map<ActionId, Message.Notice> its = shown.computeIfAbsent(child, _ -> new TreeMap<>());
      if (its.size() < Register.LIMIT) {
        its.put(notice.terms().id(), notice);
      }
    }
  }

  private boolean isUnknown(Message.Notice notice) {
    Distribution one = register.find(notice.terms().id());
    return one == null
        ? !register.wasForgotten(notice.terms())
        : notice.stage().isAfter(one.stage());
  }

  /** In an order that does not say who showed which. */
  Stream<Message.Notice> shown() {
    return shown.values().stream()
        .flatMap(its -> its.values().stream())
        .filter(this::isUnknown)
        .distinct()
        .sorted(Comparator.comparing(notice -> notice.terms().id()));
  }

  /** False while the parent cannot be sent them. */
  boolean passShownUp() {
    Link parent = parent();
    List<Message.Notice> news = shown().toList();
    if (parent != null && !news.isEmpty()) {
      if (!carries(parent) || parent.isCongested(context.limits())) {
        return false;
      }
      news.forEach(parent::send);
    }
    shown.clear();
    return true;
  }

  long heapBytes() {
    return shown.isEmpty() ? 0 : SHOWN_BYTES * shown.values().stream().mapToLong(Map::size).sum();
  }

  void write(ByteWriter out) {
    out.writeList(told, LedgerName::write).writeInt(shown.size());
    shown.forEach((child, its) -> {
      child.write(out);
      out.writeList(its.values(), MessageCodec::write);
    });
  }

  void restore(ByteReader in) {
    told.addAll(in.readList(LedgerName::read));
    for (int left = in.readCount(); left > 0; left--) {
      Map<ActionId, Message.Notice> its = new TreeMap<>();
      shown.put(LedgerName.read(in), its);
      in.readList(_ -> (Message.Notice) MessageCodec.read(in))
          .forEach(notice -> its.put(notice.terms().id(), notice));
    }
  }
}

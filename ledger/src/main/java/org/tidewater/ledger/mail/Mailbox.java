package org.tidewater.ledger.mail;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.config.Branch;
import org.tidewater.ledger.config.Role;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.link.Links;
import org.tidewater.ledger.mail.Boxes.Box;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Address;
import org.tidewater.protocol.value.Dialect;
import org.tidewater.protocol.wire.ByteReader;

/**
 * One ledger's hop in the path of notes, which is the securities tree. It remembers who sent each
 * BOX, passes a note from below up, and passes one from above down to its box.
 *
 * <p>When room is short, here or above, the tenant with the most boxes loses its newest. So each
 * can always have an equal share, and may borrow what the others leave. No hop promises delivery:
 * the two ends number their notes and send them again.
 */
public final class Mailbox {
  /** The part of this ledger that has boxes of its own. It hears of each by its label. */
  public interface Owner {
    /** The box is used up, unless it is a door. */
    void received(int label, Message.Note note);

    /** There was no room for the box, here or above. */
    void refused(int label, Address address);

    /** Every box is gone, and so may notes be that were on their way. */
    void lostAll();
  }

  /** A row and its place in the index. */
  private static final int BOX_BYTES = 64;

  /** At the root. Each level below has half, so that no one branch fills its parent. */
  private static final int MOST_BOXES = 1 << 22;

  private static final int SHARE_OF_MEMORY = 8;

  /** What part of the parent's link one child may fill with boxes, and with notes. */
  private static final int BOXES_SHARE_OF_LINK = 4;

  private static final int NOTES_SHARE_OF_LINK = 8;
  private static final int SHORTEST_BURST = 2_048;
  private static final int CALL_PERIOD_MILLIS = 250;

  private final Context context;
  private final Owner owner;
  private final @Nullable Branch branch;
  private final @Nullable Link parent;
  private final Tenant own = new Tenant(null);
  private final List<Tenant> tenants = new ArrayList<>(List.of(own));
  private @Nullable Tenant[] byNumber = {own};
  private final House house;
  private Boxes boxes;

  public Mailbox(Context context, Links links, Owner owner, House.Listener listener) {
    this.house = new House(context, links, this, listener);
    this.context = context;
    this.owner = owner;
    this.branch = context.config().securities();
    this.parent = branch == null || branch.parent() == null ? null : links.get(branch.parent());
    this.boxes = new Boxes(context.salt());
    if (branch != null) {
      branch.children().forEach(child -> addChild(links.get(child)));
    }
  }

  public House house() {
    return house;
  }

  Link parent() {
    return requireNonNull(parent);
  }

  boolean isInstitution() {
    return context.config().role() == Role.INSTITUTION;
  }

  /** Of the securities tree. */
  public void addChild(Link link) {
    Tenant child = new Tenant(link);
    tenants.add(child);
    byNumber = Arrays.copyOf(byNumber, Math.max(byNumber.length, child.number() + 1));
    byNumber[child.number()] = child;
  }

  public void open(Address address, int label) {
    open(own, address, label);
  }

  void open(Tenant tenant, Address address, int label) {
    // SHUT would not do for an address that is taken: a hop below would make room and ask again.
    if (boxes.find(address) != null) {
      return;
    }
    if ((boxes.size() < room() || makeRoomFor(tenant))
        && mayPassUp(tenant, BOXES_SHARE_OF_LINK, 1)) {
      boxes.add(address, tenant, label);
      passUp(new Message.Box(address));
    } else {
      refuse(tenant, address, label);
    }
  }

  public void relabel(Address address, int label) {
    Box box = boxOf(own, address);
    if (box != null) {
      box.setLabel(label);
    }
  }

  public void shut(Address address) {
    shut(own, address);
  }

  void shut(Tenant tenant, Address address) {
    Box box = boxOf(tenant, address);
    if (box != null) {
      boxes.remove(box, tenant);
      passUp(new Message.Shut(address));
    }
  }

  public void post(Message.Note note) {
    post(own, note);
  }

  /** Even a note between two children goes by the root, so that every hop forgets the box. */
  private void post(Tenant tenant, Message.Note note) {
    if (parent == null) {
      deliver(note);
    } else if (mayPassUp(tenant, NOTES_SHARE_OF_LINK, weightOf(note))) {
      pass(note, parent);
    }
  }

  /** A wide note takes so many messages' memory. */
  private static int weightOf(Message.Note note) {
    return note.envelope().isWide() ? 2 : 1;
  }

  /** A route may have fallen since a wide note was written. Its sender then writes narrow ones. */
  private void pass(Message.Note note, Link next) {
    if (!note.envelope().isWide()
        || context.levels().with(next.neighbour()) >= Dialect.THIRD_LEVEL) {
      next.send(note);
    }
  }

  public void receive(Link sender, Message.Mail message) {
    Tenant child = childOn(sender);
    switch (message) {
      case Message.Box box when child != null -> open(child, box.address(), 0);
      case Message.Shut shut when child != null -> shut(child, shut.address());
      case Message.Note note when child != null -> post(child, note);
      case Message.Note note when sender.equals(parent) -> deliver(note);
      case Message.Shut shut when sender.equals(parent) -> shutAbove(shut.address());
      case Message.Reopen _ when sender.equals(parent) -> loseAll();
      case Message.InHouse mail when child != null && isInstitution() ->
          house.fromFund(child, mail);
      case Message.InHouse mail when sender.equals(parent) && context.config().isFund() ->
          house.fromParent(mail);
      default -> context.raise(Alarm.NEIGHBOUR_MISBEHAVED);
    }
  }

  /** For both ends of a link that has resumed past lost messages. */
  public void reopened(Link link) {
    Tenant child = childOn(link);
    while (child != null && child.boxes > 0) {
      shut(child, boxes.newestOf(child).address());
    }
    if (link.equals(parent)) {
      loseAll();
      house.reopenedAbove();
    }
  }

  private void loseAll() {
    boxes = new Boxes(context.salt());
    for (Tenant tenant : tenants) {
      if (tenant.link != null && tenant.boxes > 0) {
        tenant.link.send(new Message.Reopen());
      }
      tenant.clear();
    }
    owner.lostAll();
  }

  private void deliver(Message.Note note) {
    Box box = boxes.find(note.address());
    if (box == null || (note.address().isDoor() && note.envelope().isWide())) {
      return;
    }
    Tenant tenant = tenantOf(box);
    int label = box.label();
    if (!note.address().isDoor()) {
      boxes.remove(box, tenant);
    } else if (!admits(box, tenant)) {
      return;
    }
    if (tenant.link != null) {
      pass(note, tenant.link);
    } else {
      context.later(() -> owner.received(label, note));
    }
  }

  /** A hop that has carried a call knows that door's address, and could flood its owner. */
  private boolean admits(Box door, Tenant tenant) {
    if (parent == null) {
      // The root has no boxes of its own, so a label there is the period of the door's last note.
      int period = (int) (context.nowMillis() / CALL_PERIOD_MILLIS) & Integer.MAX_VALUE;
      if (door.label() == period) {
        return false;
      }
      door.setLabel(period);
    }
    return tenant.link == null || tenant.link.backlog() < share(NOTES_SHARE_OF_LINK);
  }

  private int share(int ofLink) {
    return Math.max(SHORTEST_BURST, context.limits().unacknowledged() / ofLink);
  }

  private void shutAbove(Address address) {
    Box box = boxes.find(address);
    if (box == null) {
      return;
    }
    Tenant tenant = tenantOf(box);
    if (makeRoomFor(tenant)) {
      passUp(new Message.Box(address));
    } else {
      refuse(tenant, address, box.label());
      boxes.remove(box, tenant);
    }
  }

  private boolean makeRoomFor(Tenant tenant) {
    if (2 * tenant.boxes >= boxes.size()) {
      return false;
    }
    Tenant largest = Collections.max(tenants, Comparator.comparingInt(each -> each.boxes));
    if (largest.boxes <= tenant.boxes + 1) {
      return false;
    }
    Box newest = boxes.newestOf(largest);
    refuse(largest, newest.address(), newest.label());
    shut(largest, newest.address());
    return true;
  }

  private void refuse(Tenant tenant, Address address, int label) {
    if (tenant.link != null) {
      context.raise(Alarm.MAIL_FLOOD);
      tenant.link.send(new Message.Shut(address));
    } else {
      context.raise(Alarm.BOXES_REFUSED);
      context.later(() -> owner.refused(label, address));
    }
  }

  /** This ledger's own mail is bounded by its counterparties' boxes. */
  private boolean mayPassUp(Tenant tenant, int shareOfLink, int weight) {
    if (parent == null
        || tenant.link == null
        || tenant.mayAddTo(parent, share(shareOfLink), weight)) {
      return true;
    }
    context.raise(Alarm.MAIL_FLOOD);
    return false;
  }

  private void passUp(Message.Mail message) {
    if (parent != null) {
      parent.send(message);
    }
  }

  private long room() {
    return Math.min(
        MOST_BOXES >> (requireNonNull(branch).depth() - 1),
        context.limits().memoryBytes() / SHARE_OF_MEMORY / BOX_BYTES);
  }

  @Nullable Box boxOf(Tenant tenant, Address address) {
    Box box = boxes.find(address);
    return box != null && box.tenant() == tenant.number() ? box : null;
  }

  private Tenant tenantOf(Box box) {
    return requireNonNull(byNumber[box.tenant()]);
  }

  @Nullable Tenant childOn(Link link) {
    int number = Tenant.numberOf(link);
    return number < byNumber.length ? byNumber[number] : null;
  }

  public BoxLookahead lookahead(int mostMessages) {
    return new BoxLookahead(this, mostMessages);
  }

  Boxes boxes() {
    return boxes;
  }

  boolean deliversFrom(Link sender) {
    return parent == null || sender.equals(parent);
  }

  public int size() {
    return boxes.size();
  }

  public long heapBytes() {
    return (long) BOX_BYTES * boxes.size();
  }

  public Section section() {
    return new Section("mailbox", this::freeze, this::restore);
  }

  private Frozen freeze() {
    return Frozen.inOrder(
        Frozen.copyOf(out -> tenants.forEach(tenant -> tenant.write(out))), boxes.freeze(tenants));
  }

  private void restore(ByteReader in) {
    tenants.forEach(tenant -> tenant.restore(in));
    boxes.restore(in, tenants);
  }
}

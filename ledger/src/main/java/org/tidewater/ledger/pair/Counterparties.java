package org.tidewater.ledger.pair;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Carding;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.PairKey;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.config.Role;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.link.Links;
import org.tidewater.ledger.mail.House;
import org.tidewater.ledger.mail.Mailbox;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.table.Frozen;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.ledger.view.Directory;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Address;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Card;
import org.tidewater.protocol.value.CardKey;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Proof;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.MalformedException;

/** Everybody whose card this ledger has taken, and the notes that come from them. */
public final class Counterparties {
  /** Whoever reads the bodies. It may send from any of these. */
  public interface Listener {
    /**
     * The next body, padded with zeros. For one that makes no sense it throws {@link
     * MalformedException} before changing anything.
     */
    void received(Counterparty from, ByteReader body);

    /** For each body, in the order in which they were sent. */
    default void acknowledged(Counterparty by, byte[] body) {}

    /** Whether either side has an allegement of the other's, whose id a restart would change. */
    default boolean hasAllegements(Counterparty with) {
      return false;
    }

    /** A long queue has shortened, so a body that was turned away may be sent now. */
    void hasRoom(Counterparty to);

    /** Bodies either way may be lost or forgotten, so both sides must say again what is open. */
    void restarted(Counterparty with);

    /** What it has said may have been forged. {@link #restarted} follows. */
    void revoked(Counterparty whose);
  }

  private static final int MOST = 4_096;

  private static final int AFTER_REFUSAL_MILLIS = 5_000;
  private static final int MOST_TIMERS_AT_ONCE = 256;

  /** Each may have to agree on a key. */
  private static final int MOST_REVIEWS_AT_ONCE = 32;

  private final Context context;
  private final Post post;
  private final Circuits circuits;
  private final Post trunks;
  private final Noise noise = new Noise();
  private final List<Contact> all;

  /** With the aliases of each newest card that is trusted. */
  private final Names names;

  private final LedgerNames ledgerNames = new LedgerNames();
  private final Lineage lineage = new Lineage();
  private final RevokedAliases revokedAliases = new RevokedAliases();
  private final Map<CardKey, Contact> byKey = new LinkedHashMap<>();

  // An instruction asks for its counterparty more than once.
  private @Nullable PartyName lastSought;
  private int lastFound;

  private int generation = 1;
  private int oldestGeneration = 1;

  public Counterparties(Context context, Links links, LongSupplier lagMillis) {
    this.context = context;
    this.post =
        new Post(context, new Mailbox(context, links, new Sorter(), new Porter()), lagMillis);
    this.circuits = new Circuits(post, links, () -> oldestGeneration);
    this.trunks = circuits.switchboard.trunks.post;
    this.all = post.contacts;
    this.names = new Names(context.hasher());
  }

  public Mailbox mailbox() {
    return post.mailbox;
  }

  public void listen(Listener listener) {
    post.listener = listener;
  }

  /** By the name on its card, or by a BIC or LEI there. */
  public @Nullable Counterparty find(PartyName name) {
    if (!name.equals(lastSought)) {
      lastFound = numberOf(name);
      lastSought = name;
    }
    return lastFound == 0 ? null : get(lastFound);
  }

  /** Those whose newest trusted card is of a ledger with this name, and has another itself. */
  public Stream<Counterparty> withLedger(PartyName ledger) {
    return ledgerNames.numbersOf(ledger).stream().map(this::get);
  }

  public Counterparty get(int number) {
    return new Counterparty(post, number);
  }

  public int count() {
    return all.size();
  }

  private int numberOf(PartyName name) {
    int trusted = names.numberOf(name);
    return trusted != 0 ? trusted : revokedAliases.numberOf(name);
  }

  private @Nullable Contact contactOf(PartyName name) {
    int number = names.numberOf(name);
    return number == 0 ? null : post.contact(number);
  }

  /** As {@link Post#backlogMillis}. */
  public long backlogMillis() {
    return post.backlogMillis();
  }

  public Directory directory() {
    return new Directory(
        generation,
        oldestGeneration,
        all.stream().map(each -> each.toEntry(post.conduit(each.number))).toList(),
        circuits.key.get());
  }

  /** Takes an instruction's entropy, for {@link #noise}. */
  public void seed(long entropy) {
    noise.seed(entropy);
  }

  /** For a payer that names no counterparty. */
  public Proof noise(Attempt attempt) {
    return noise.of(attempt, post.ciphers);
  }

  /** Whether it has this card just as it is, as it does when only its own key is changing. */
  public boolean trusts(Card card) {
    Contact known = byKey.get(card.key());
    return known != null && known.keys.cards().contains(card);
  }

  public Result change(Carding change) {
    Refusal refusal =
        context.config().role() != Role.INSTITUTION
            ? Refusal.NOT_AN_INSTITUTION
            : switch (change) {
              case Carding.Add add -> add(add);
              case Carding.Revoke revoke -> revoke(revoke);
              case Carding.Rotate rotate -> rotate(rotate.generation());
              case Carding.Retire retire -> retire(retire.upToGeneration());
            };
    return refusal == null ? Result.DONE : new Result.Refused(refusal, Field.NONE);
  }

  private @Nullable Refusal add(Carding.Add add) {
    Card card = add.card();
    Contact holder = contactOf(card.name());
    Contact known = holder != null && holder.name.key().equals(card.name().key()) ? holder : null;
    Refusal refusal = whyNot(add, known);
    if (refusal != null) {
      return refusal;
    }
    post.draws.stir(add.entropy());
    Contact counterparty = known != null ? known : enrol(card.name());
    boolean returns = known != null && known.keys.isEmpty();
    boolean rotates = known != null && !returns && !byKey.containsKey(card.key());
    unlist(counterparty);
    List<PairKey> useful =
        add.keys().stream()
            .filter(
                key -> key.generation() >= oldestGeneration && key.generation() <= generation + 1)
            .toList();
    if (counterparty.keys.add(card, useful)) {
      post.planDoors();
    }
    list(counterparty);
    revokedAliases.replace(counterparty.number, card);
    circuits.key.tookCard();
    if (returns && card.institution().isEmpty()) {
      circuits.drop(counterparty);
    }
    circuits.review(counterparty);
    if (!post.siblings.include(counterparty.number)) {
      post.loans.prepare();
    }
    counterparty.keys.knock();
    resume(counterparty.number, returns, rotates);
    return null;
  }

  private void resume(int number, boolean returns, boolean rotates) {
    Conduit conduit = returns ? post.openConduit(number) : post.conduit(number);
    if (conduit != null && returns) {
      conduit.renew();
    } else if (conduit != null && rotates) {
      conduit.greet();
    }
    if (conduit instanceof Channel channel) {
      channel.advance();
    }
  }

  private @Nullable Refusal whyNot(Carding.Add add, @Nullable Contact known) {
    Card card = add.card();
    if (Stream.concat(card.names().stream().map(this::contactOf), Stream.of(byKey.get(card.key())))
        .anyMatch(holder -> holder != null && !holder.equals(known))) {
      return Refusal.CARD_CONFLICT;
    }
    if (!IntStream.rangeClosed(oldestGeneration, generation)
        .allMatch(own -> add.keys().stream().anyMatch(key -> key.generation() == own))) {
      return Refusal.CARDS_CHANGED;
    }
    Refusal unfit = known == null ? null : known.keys.whyNot(card);
    if (unfit == null && !byKey.containsKey(card.key())) {
      unfit =
          lineage.whyNot(
              card, known, card.ledger().stream().flatMap(this::contactsAt), revokedAliases);
    }
    if (unfit == null && !byKey.containsKey(card.key()) && isAwaitedElsewhere(card, known)) {
      unfit = Refusal.CARD_RENAMED;
    }
    if (unfit != null || known != null) {
      return unfit;
    }
    if (all.size() >= MOST) {
      return Refusal.TOO_MANY_CARDS;
    }
    return context.memory().hasRoomForAccount() ? null : Refusal.MEMORY_FULL;
  }

  /** Its owner's open trades wait under a revoked name, and would not follow it to another. */
  private boolean isAwaitedElsewhere(Card card, @Nullable Contact known) {
    List<Contact> earlier = lineage.revokedUnder(card).mapToObj(post::contact).toList();
    return (known == null || (known.keys.isEmpty() && !earlier.contains(known)))
        && earlier.stream().anyMatch(one -> one.keys.isEmpty());
  }

  private Stream<Contact> contactsAt(PartyName ledger) {
    return Stream.concat(
        Stream.ofNullable(contactOf(ledger)),
        ledgerNames.numbersOf(ledger).stream().map(post::contact));
  }

  private Contact enrol(PartyName name) {
    return post.enrol(name, generation);
  }

  private void list(Contact counterparty) {
    lastSought = null;
    names.put(counterparty.name, counterparty.number);
    List<Card> cards = counterparty.keys.cards();
    cards.forEach(card -> byKey.put(card.key(), counterparty));
    if (!cards.isEmpty()) {
      cards.getLast().otherNames().forEach(alias -> names.put(alias, counterparty.number));
      ledgerNames.add(cards.getLast(), counterparty.number);
    }
  }

  private void unlist(Contact counterparty) {
    List<Card> cards = counterparty.keys.cards();
    cards.forEach(card -> byKey.remove(card.key()));
    if (!cards.isEmpty()) {
      cards.getLast().otherNames().forEach(alias -> names.put(alias, 0));
      ledgerNames.remove(cards.getLast(), counterparty.number);
    }
  }

  private @Nullable Refusal revoke(Carding.Revoke revoke) {
    int number = numberOf(revoke.name());
    if (number == 0) {
      return Refusal.UNKNOWN_COUNTERPARTY;
    }
    Contact counterparty = post.contact(number);
    List<PartyName> known = get(number).names();
    lineage.revoke(counterparty, revoke.upToGeneration());
    unlist(counterparty);
    boolean wasTrusted = counterparty.keys.revoke(revoke.upToGeneration());
    list(counterparty);
    if (counterparty.keys.isEmpty()) {
      post.siblings.forget(number);
      revokedAliases.add(known, number);
    }
    if (wasTrusted) {
      post.tell(listener -> listener.revoked(get(counterparty.number)));
      resume(number, true, false);
    }
    return null;
  }

  private @Nullable Refusal rotate(int next) {
    if (next <= generation) {
      return null;
    }
    if (next > generation + 1 || !all.stream().allMatch(each -> each.keys.hasKeysFor(next))) {
      return Refusal.CARDS_CHANGED;
    }
    generation = next;
    circuits.key.beganCard(next);
    return retire(next - Keyring.CARDS_IN_USE);
  }

  private @Nullable Refusal retire(int upToGeneration) {
    oldestGeneration = Math.clamp(upToGeneration + 1L, oldestGeneration, generation);
    for (Contact each : all) {
      if (each.keys.retireBefore(oldestGeneration)) {
        resume(each.number, false, true);
      }
    }
    circuits.reviewAll();
    return null;
  }

  /** For a ledger that has gone back in time, and must not repeat what it drew or numbered. */
  public void rebuilt() {
    post.draws.stir(new Secret(context.nowMillis(), 0, 0, 0));
    post.spare.forgetAll();
    post.loans.doubt();
    trunks.renewChannels();
    post.renewChannels();
    circuits.rebuilt();
  }

  public void runTimers() {
    long nowMillis = context.nowMillis();
    for (int left = MOST_REVIEWS_AT_ONCE; left > 0 && circuits.hasWork(); left--) {
      circuits.work();
    }
    if (post.doorsMillis <= nowMillis) {
      post.openDoors(circuits::needsDoors);
    }
    if (trunks.doorsMillis <= nowMillis) {
      trunks.openDoors(_ -> true);
    }
    if (post.spare.dueMillis() <= nowMillis) {
      refill();
    }
    if (post.loans.dueMillis() <= nowMillis) {
      post.loans.runTimer();
    }
    for (int left = MOST_TIMERS_AT_ONCE; left > 0 && post.siblings.hasQuestion(); left--) {
      post.siblings.askNext();
    }
    post.runTimers(MOST_TIMERS_AT_ONCE);
    trunks.runTimers(MOST_TIMERS_AT_ONCE);
  }

  private void refill() {
    if (all.isEmpty()) {
      post.stirOwnEntropy();
    }
    post.spare.refill();
    if (!post.spare.areBorrowed()) {
      post.loans.serve();
    }
  }

  public long nextTimerMillis() {
    return post.siblings.hasQuestion() || circuits.hasWork()
        ? context.nowMillis()
        : Math.min(
            Math.min(post.nextTimerMillis(), trunks.nextTimerMillis()),
            Math.min(post.loans.dueMillis(), post.spare.dueMillis()));
  }

  /** Hears the rest of this ledger's institution. */
  private final class Porter implements House.Listener {
    @Override
    public void borrows(LedgerName fund, int boxes) {
      post.loans.borrows(fund, boxes);
    }

    @Override
    public void lent(Address box, boolean isLast) {
      post.loans.lent(box, isLast);
    }

    @Override
    public void returned(Address box) {
      post.spare.add(box);
      if (post.spare.areBorrowed()) {
        post.spare.giveAllBack();
      }
    }

    @Override
    public void isInside(int label) {
      if (label <= all.size()) {
        post.siblings.add(label);
      }
    }

    @Override
    public void fromFund(Link fund, Message.OfCircuits message) {
      circuits.fromFund(fund, message);
    }

    @Override
    public void fromParent(Message.OfCircuits message) {
      circuits.fromParent(message);
    }

    @Override
    public void met(Link fund, boolean isNew) {
      circuits.key.met(fund, isNew);
    }

    @Override
    public void lostParent() {
      circuits.forgotten();
    }
  }

  /** Gives each of the mailbox's reports to whomever the box was for. */
  private final class Sorter implements Mailbox.Owner {
    @Override
    public void received(int label, Message.Note note) {
      if (label == SpareBoxes.LABEL) {
        context.raise(Alarm.NOTE_UNREADABLE);
        post.spare.lose(note.address(), context.nowMillis());
        return;
      }
      postOf(label).receive(label - postOf(label).labels, note);
    }

    private Post postOf(int label) {
      return label > trunks.labels ? trunks : post;
    }

    /** A box that a counterparty was given is like any lost note, which it sends again. */
    @Override
    public void refused(int label, Address address) {
      long untilMillis = context.nowMillis() + AFTER_REFUSAL_MILLIS;
      if (label == SpareBoxes.LABEL) {
        post.spare.lose(address, untilMillis);
      } else if (postOf(label).contact(label - postOf(label).labels).keys.loseDoor(address)) {
        postOf(label).doorsMillis = Math.min(postOf(label).doorsMillis, untilMillis);
      }
    }

    @Override
    public void lostAll() {
      post.spare.forgetAll();
      post.loans.doubt();
      post.loseBoxes();
      trunks.loseBoxes();
    }
  }

  public long heapBytes() {
    return post.mailbox.heapBytes() + post.heapBytes() + circuits.switchboard.heapBytes();
  }

  public List<Section> sections() {
    return List.of(
        post.mailbox.section(),
        new Section("counterparties", this::freeze, this::restore),
        post.loans.section(),
        post.siblings.section(),
        revokedAliases.section(),
        lineage.section(),
        circuits.section());
  }

  private Frozen freeze() {
    return Frozen.inOrder(
        Frozen.copyOf(out -> {
          noise.write(
              out.writeInt(generation).writeInt(oldestGeneration).writeLong(post.doorsMillis));
          post.draws.write(out);
          post.spare.write(out);
        }),
        post.freezeContacts());
  }

  private void restore(ByteReader in) {
    generation = in.readInt();
    oldestGeneration = in.readInt();
    post.doorsMillis = in.readLong();
    noise.restore(in);
    post.draws.restore(in);
    post.spare.restore(in);
    post.restoreContacts(in, this::list);
  }
}

package org.tidewater.ledger.pair;

import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tidewater.ledger.command.Carding;
import org.tidewater.ledger.command.Field;
import org.tidewater.ledger.command.Refusal;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.config.Role;
import org.tidewater.ledger.context.Context;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.link.Links;
import org.tidewater.ledger.mail.House;
import org.tidewater.ledger.mail.Mailbox;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.view.Alarm;
import org.tidewater.ledger.view.Directory;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Address;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Card;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Proof;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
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

    /** A long queue has shortened, so a body that was turned away may be sent now. */
    void hasRoom(Counterparty to);

    /** Bodies either way may be lost or forgotten, so both sides must say again what is open. */
    void restarted(Counterparty with);

    /** A card of its no longer counts, so what it has said may be forged. A restart follows. */
    void revoked(Counterparty whose);
  }

  private static final int MOST = 4_096;

  private static final int AFTER_REFUSAL_MILLIS = 5_000;

  private final Context context;
  private final Post post;
  private final CardIndex index;
  private final Circuits circuits;
  private final Trunks trunks;
  private final Leftovers leftovers;
  private final Noise noise = new Noise();
  private final List<Contact> all;

  // An instruction asks for its counterparty more than once.
  private @Nullable PartyName lastSought;
  private int lastFound;

  private int generation = 1;
  private int oldestGeneration = 1;

  public Counterparties(Context context, Links links, LongSupplier lagMillis) {
    this.context = context;
    this.post =
        new Post(context, new Mailbox(context, links, new Sorter(), new Porter()), lagMillis);
    this.index = new CardIndex(post);
    this.circuits = new Circuits(post, links);
    this.trunks = circuits.switchboard.trunks;
    this.leftovers = new Leftovers(post);
    this.all = post.contacts;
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
      lastFound = index.numberOf(name);
      lastSought = name;
    }
    return lastFound == 0 ? null : get(lastFound);
  }

  /** It is about to be asked for this name, and is spared hashing it. */
  public void expect(PartyName name, Secret digest) {
    lastFound = index.numberOf(name, digest);
    lastSought = name;
  }

  public GuessKeys guessKeys() {
    post.guessKeys = post.guessKeys != null ? post.guessKeys : new GuessKeys(post);
    return post.guessKeys;
  }

  /** Those whose newest trusted card is of a ledger with this name, and has another itself. */
  public Stream<Counterparty> withLedger(PartyName ledger) {
    return index.withLedger(ledger).map(contact -> get(contact.number));
  }

  public Counterparty get(int number) {
    return new Counterparty(post, number);
  }

  public int count() {
    return all.size();
  }

  /** As {@link Post#backlogMillis}. */
  public long backlogMillis() {
    return post.backlogMillis();
  }

  public Directory directory() {
    return new Directory(
        generation, oldestGeneration, all.stream().map(Contact::toEntry).toList(), post.key.get());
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
    Contact known = index.withKey(card.key());
    return known != null && !known.needsNewCard() && known.keys.cards().contains(card);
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
    Contact known = index.continuedBy(card);
    Refusal refusal = whyNot(add, known);
    if (refusal != null) {
      return refusal;
    }
    post.draws.stir(add.entropy());
    boolean isNew = known == null && index.isOfAStranger(card);
    Contact contact = known != null ? known : post.enrol(card.name(), generation);
    Circuit rotated = index.withKey(card.key()) == null ? contact.circuit : null;
    index.unlist(contact);
    contact.keys.add(
        card,
        add.keys().stream()
            .filter(
                key -> key.generation() >= oldestGeneration && key.generation() <= generation + 1)
            .toList());
    contact.owner = card.owner().orElseThrow();
    contact.names = contact.keys.cards().getLast().names();
    list(contact);
    circuits.review(contact, isNew);
    if (rotated != null) {
      rotated.greet();
    }
    return null;
  }

  private @Nullable Refusal whyNot(Carding.Add add, @Nullable Contact known) {
    Refusal unfit = index.whyNot(add.card(), known);
    if (unfit != null) {
      return unfit;
    } else if (!IntStream.rangeClosed(oldestGeneration, generation)
        .allMatch(own -> add.keys().stream().anyMatch(key -> key.generation() == own))) {
      return Refusal.CARDS_CHANGED;
    } else if (known != null) {
      return null;
    } else if (all.size() >= MOST) {
      return Refusal.TOO_MANY_CARDS;
    }
    return context.memory().hasRoomForAccount() ? null : Refusal.MEMORY_FULL;
  }

  private void list(Contact contact) {
    lastSought = null;
    post.guessKeys = null;
    index.list(contact);
  }

  private @Nullable Refusal revoke(Carding.Revoke revoke) {
    int number =
        revoke.key() != null ? index.numberOf(revoke.key()) : index.numberOf(revoke.name());
    if (number == 0) {
      return Refusal.UNKNOWN_COUNTERPARTY;
    }
    Contact contact = post.contact(number);
    index.noteRevoked(contact, revoke.upToGeneration());
    index.unlist(contact);
    boolean wasTrusted = contact.keys.revoke(revoke.upToGeneration());
    list(contact);
    if (wasTrusted) {
      post.tell(listener -> listener.revoked(get(number)));
      circuits.restart(contact);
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
    return retire(next - Keyring.CARDS_IN_USE);
  }

  private @Nullable Refusal retire(int upToGeneration) {
    oldestGeneration = Math.clamp(upToGeneration + 1L, oldestGeneration, generation);
    for (Contact each : all) {
      if (each.keys.retireBefore(oldestGeneration) && each.circuit != null) {
        each.circuit.greet();
      }
    }
    return null;
  }

  /** For a ledger that has gone back in time, and must not repeat what it drew or numbered. */
  public void rebuilt() {
    post.draws.stir(new Secret(context.nowMillis(), 0, 0, 0));
    post.spare.forgetAll();
    circuits.rebuilt();
  }

  public void runTimers() {
    leftovers.work();
    circuits.runTimers();
  }

  public long nextTimerMillis() {
    return leftovers.hasWork() ? context.nowMillis() : circuits.nextTimerMillis();
  }

  /** Hears the rest of this ledger's institution. */
  private final class Porter implements House.Listener {
    @Override
    public List<Address> drawBoxes(int count) {
      post.stirOwnEntropy();
      return Stream.generate(() -> Address.ofBox(post.draws.next())).limit(count).toList();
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
      post.key.met(fund, isNew);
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
      } else {
        trunks.receive(label, note);
      }
    }

    @Override
    public void refused(int label, Address address) {
      long untilMillis = context.nowMillis() + AFTER_REFUSAL_MILLIS;
      if (label == SpareBoxes.LABEL) {
        post.spare.lose(address, untilMillis);
      } else {
        trunks.refused(label, address, untilMillis);
      }
    }

    @Override
    public void lostAll() {
      post.spare.forgetAll();
      trunks.loseBoxes();
    }
  }

  public long heapBytes() {
    return post.mailbox.heapBytes() + post.heapBytes() + circuits.switchboard.heapBytes();
  }

  public List<Section> sections() {
    return List.of(
        post.mailbox.section(),
        Section.flat("counterparties", this::write, this::restore),
        index.section(),
        leftovers.section(),
        circuits.section());
  }

  private void write(ByteWriter out) {
    noise.write(out.writeInt(generation).writeInt(oldestGeneration));
    post.draws.write(out);
    post.spare.write(out);
    out.writeList(
        all,
        (contact, _) -> {
          contact.name.write(out);
          contact.write(out);
        });
  }

  private void restore(ByteReader in) {
    generation = in.readInt();
    oldestGeneration = in.readInt();
    noise.restore(in);
    post.draws.restore(in);
    post.spare.restore(in);
    for (int left = in.readCount(); left > 0; left--) {
      Contact contact = post.enrol(PartyName.read(in), generation);
      contact.restore(in);
      list(contact);
    }
  }
}

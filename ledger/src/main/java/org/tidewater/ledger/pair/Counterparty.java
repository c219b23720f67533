package org.tidewater.ledger.pair;

import java.util.List;
import org.tidewater.ledger.command.PairKey;
import org.tidewater.ledger.context.Invariant;
import org.tidewater.ledger.view.Directory;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Proof;
import org.tidewater.protocol.value.Secret;

/** A ledger that this one can trade with by name. It stays the same through every rotation. */
public final class Counterparty {
  public static final int BODY_BYTES = 104;

  final Keyring keys;
  final Channel channel;

  private final Post post;
  private final int number;
  private final PartyName name;

  Counterparty(Post post, int number, PartyName name, int ownGeneration) {
    this.post = post;
    this.number = number;
    this.name = name;
    this.keys = new Keyring(post, ownGeneration);
    this.channel = new Channel(post, this, keys);
  }

  /** From 1, and the same at every replica. */
  public int number() {
    return number;
  }

  public PartyName name() {
    return name;
  }

  /** Its name, and the BICs and LEI on its newest card that is trusted. */
  public List<PartyName> names() {
    return isLive() ? keys.cards().getLast().names() : List.of(name);
  }

  /** Whether it has a card that is not revoked. */
  public boolean isLive() {
    return !keys.isEmpty();
  }

  /** The least level of the links from it to the roots, as its last note said. */
  public int level() {
    return channel.theirLevel();
  }

  /**
   * Keeps the array, of up to {@link #BODY_BYTES}, and delivers it once and in order.
   *
   * @return false if it is revoked, or has too many waiting. The listener hears when to try again
   */
  public boolean send(byte[] body) {
    Invariant.check(body.length <= BODY_BYTES, "a body does not fit in a note");
    return isLive() && channel.send(body);
  }

  /** For this ledger's lock that pays it. It must be live, as for {@link #guess}. */
  public Proof prove(Attempt attempt) {
    return post.ciphers.proof(keys.current().outward(), attempt);
  }

  /** Whether a lock that pays this ledger is its. */
  public boolean hasProved(Attempt attempt, Proof proof) {
    return keys.hasProved(attempt, proof);
  }

  /** A secret that both sides can work out. They may differ until a note follows a rotation. */
  public Secret guess(boolean weSell, byte[] fields) {
    PairKey key = keys.current();
    return post.ciphers.secret(
        weSell ? key.outward() : key.inward(), Ciphers.Purpose.GUESS, fields);
  }

  Directory.Entry toEntry() {
    return new Directory.Entry(
        name,
        List.copyOf(keys.cards()),
        isLive() ? channel.state() : Directory.State.REVOKED,
        channel.queued());
  }
}

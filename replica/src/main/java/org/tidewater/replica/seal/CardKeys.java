package org.tidewater.replica.seal;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.tidewater.ledger.command.Carding;
import org.tidewater.ledger.command.PairKey;
import org.tidewater.ledger.seal.Curve;
import org.tidewater.ledger.view.Directory;
import org.tidewater.protocol.value.Card;
import org.tidewater.protocol.value.CardKey;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.wire.ByteReader;

/**
 * The private halves of a ledger's cards. Each follows from the ledger's key and its generation, so
 * there is nothing more to back up. Agreeing on a key takes too long for an event loop.
 */
public final class CardKeys {
  private final LedgerKey key;

  public CardKeys(LedgerKey key) {
    this.key = key;
  }

  public CardKey publicKey(int generation) {
    return Curve.publicKey(scalar(generation));
  }

  /** Throws {@link IllegalArgumentException} for this ledger's own card, or a worthless key. */
  public Carding.Add add(Card card, Directory directory, RandomGenerator random) {
    return add(card, directory.oldestGeneration(), directory.generation(), random);
  }

  private Carding.Add add(Card card, int oldest, int newest, RandomGenerator random) {
    return new Carding.Add(
        card,
        IntStream.rangeClosed(oldest, newest).mapToObj(own -> pairKey(own, card.key())).toList(),
        new Secret(random.nextLong(), random.nextLong(), random.nextLong(), random.nextLong()));
  }

  /** The commands, in order, that start this ledger's next card. */
  public List<Carding> rotate(Directory directory, RandomGenerator random) {
    int next = directory.generation() + 1;
    List<Carding> commands = new ArrayList<>();
    for (Directory.Entry entry : directory.entries()) {
      for (Card card : entry.cards()) {
        if (entry.state() != Directory.State.NEEDS_NEW_CARD) {
          commands.add(add(card, directory.oldestGeneration(), next, random));
        }
      }
    }
    commands.add(new Carding.Rotate(next));
    return commands;
  }

  public PairKey pairKey(int generation, CardKey theirs) {
    CardKey ours = publicKey(generation);
    if (ours.equals(theirs)) {
      throw new IllegalArgumentException("that is this ledger's own card");
    }
    LedgerKey shared = new LedgerKey(Curve.agree(scalar(generation), theirs));
    return new PairKey(generation, oneWay(shared, ours, theirs), oneWay(shared, theirs, ours));
  }

  private static Secret oneWay(LedgerKey shared, CardKey from, CardKey to) {
    return Secret.read(
        new ByteReader(shared.derive("pair " + from + to, new byte[0]).getEncoded()));
  }

  private byte[] scalar(int generation) {
    return key.derive("card " + generation, new byte[0]).getEncoded();
  }
}

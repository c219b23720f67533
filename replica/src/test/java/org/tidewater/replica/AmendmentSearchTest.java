package org.tidewater.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.Ledger;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.ByName;
import org.tidewater.ledger.command.Carding;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.CommandCodec;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.PairKey;
import org.tidewater.ledger.command.PartyNames;
import org.tidewater.ledger.command.Result;
import org.tidewater.ledger.table.Salt;
import org.tidewater.protocol.value.Card;
import org.tidewater.protocol.value.CardKey;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.replica.answer.Answer;
import org.tidewater.replica.answer.Failure;
import org.tidewater.replica.answer.ReplicaStatus;
import org.tidewater.replica.ship.AmendmentSearch;
import org.tidewater.replica.ship.Shipper;

/** The rig gives a leader's standing, and the books are an institution's, fresh from an upgrade. */
class AmendmentSearchTest implements Shipper.Owner {
  private static final int AMENDED = 450;
  private static final PartyName BUYER = new PartyName("buyer");

  private final Rig rig = Rig.alone(3).settled();
  private final Machine leader = rig.leader(Rig.CSD);
  private final List<String> logged = new ArrayList<>();
  private final Ledger books = upgraded(withAmendments());
  private int submissions;

  @Test
  void aLeaderLogsEveryAmendedReferenceThoughOneEntryIsLost() {
    AmendmentSearch search = new AmendmentSearch(this, leader, leader);

    rig.runUntil(() -> {
      search.step(leader.monotonicMillis());
      return books.unrecordedAmendmentsMillis() == 0;
    });

    assertThat(logged.stream().distinct())
        .containsExactlyElementsOf(IntStream.range(0, AMENDED).mapToObj(n -> "sale" + n).toList());
  }

  private Ledger withAmendments() {
    Ledger old = new Ledger(Rig.ledger(Rig.SELLER));
    Secret key = new Secret(1, 2, 3, 4);
    Card card =
        new Card(BUYER, List.of(), 1, new CardKey(1, 1, 0, 0)).within(new CardKey(2, 2, 0, 0));
    old.apply(rig.wallMillis(), new Command.SealKey(key));
    old.apply(rig.wallMillis(), Orders.open("main"));
    old.apply(rig.wallMillis(), new Carding.Add(card, List.of(new PairKey(1, key, key)), key));
    old.apply(rig.wallMillis(), sale("plain", 0));
    for (int n = 0; n < AMENDED; n++) {
      old.apply(rig.wallMillis(), sale("sale" + n, 0));
      old.apply(rig.wallMillis(), sale("sale" + n, 1));
    }
    return old;
  }

  private Command.Instruct sale(String reference, int amendment) {
    Command.Instruct plain = (Command.Instruct) Orders.sale(rig, reference);
    Order order =
        ((Order.Settle) plain.order())
            .named(new PartyNames(null, BUYER, new ByName(null, 0, amendment, 0)));
    Secret secret = new Secret(amendment, 8, 9, reference.hashCode());
    return new Command.Instruct(plain.client(), plain.reference(), order, secret);
  }

  /** As the migration leaves them. */
  private static Ledger upgraded(Ledger old) {
    List<byte[]> chunks = old.snapshot();
    ByteWriter out = new ByteWriter();
    ByteReader in = new ByteReader(chunks.get(1));
    for (String tag = in.readString(); !tag.isEmpty(); tag = in.readString()) {
      byte[] piece = in.readBytes();
      boolean asks = tag.equals("unrecorded-amendments");
      out.writeString(tag)
          .writeBytes(asks ? new ByteWriter().writeLong(old.nowMillis()).toArray() : piece);
    }
    List<byte[]> changed = List.of(chunks.getFirst(), out.writeString("").toArray());
    return Ledger.restore(old.config(), changed, old.shelf(), Salt.NONE);
  }

  @Override
  public LedgerReader inspect() {
    return books;
  }

  @Override
  public ReplicaStatus status() {
    return leader.status();
  }

  @Override
  public void submit(
      List<? extends Command.Request> requests,
      BooleanSupplier awaited,
      Consumer<Answer<List<Result>>> done) {
    if (++submissions == 2) {
      done.accept(Rig.failed(Failure.UNKNOWN_OUTCOME));
      return;
    }
    ByteWriter entry = new ByteWriter();
    CommandCodec.write(requests.getFirst(), entry);
    Command.Amended found = (Command.Amended) CommandCodec.read(new ByteReader(entry.toArray()));
    found.instructions().forEach(one -> logged.add(one.reference().value()));
    done.accept(new Answer.Ok<>(List.of(books.apply(rig.wallMillis(), found))));
  }
}

package org.tidewater.ledger.posting;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.book.Cause;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.Reference;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.wire.MalformedException;

class LineFormatTest {
  private static final Asset EURO = Asset.of("EUR");

  private final WrittenJournal journal = new WrittenJournal();

  @Property(tries = 10)
  void linesReadBackFromTheBeginningAndFromEachCheckpoint(@ForAll long seed) {
    Random random = new Random(seed);
    WrittenJournal mixed = new WrittenJournal();
    List<JournalLine> written = new ArrayList<>();
    List<Runnable> checks = new ArrayList<>();
    long millis = 0;
    for (int sequence = 1; sequence <= 3_000; sequence++) {
      if (sequence % 1_000 == 1) {
        long address = mixed.freeze().end();
        int from = written.size();
        checks.add(() ->
            assertThat(read(mixed, address)).isEqualTo(written.subList(from, written.size())));
        written.add(new JournalLine.CheckpointBegun());
        mixed.add(written.getLast());
      }
      millis += random.nextInt(2) * random.nextLong(1_000);
      written.add(
          new JournalLine.Posting(
              sequence,
              millis,
              new AccountPath("a/" + random.nextInt(600)),
              random.nextBoolean() ? EURO : Asset.of("US0000000" + random.nextInt(100, 700)),
              random.nextLong(-Long.MAX_VALUE, Long.MAX_VALUE) >> random.nextInt(60),
              random.nextLong(Long.MAX_VALUE) >> random.nextInt(64),
              cause(random)));
      mixed.add(written.getLast());
    }
    checks.forEach(Runnable::run);
  }

  private static Cause cause(Random random) {
    Secret secret = new Secret(random.nextInt(random.nextBoolean() ? 3 : 500), 1, 2, 3);
    ClientId client = new ClientId("c" + random.nextInt(3));
    return new Cause(
        List.of(Cause.Kind.values()).get(random.nextInt(Cause.Kind.values().length)),
        random.nextBoolean()
            ? null
            : new Cause.Origin(
                client, new Reference("r".repeat(38 + random.nextInt(3))), random.nextInt(6)),
        random.nextBoolean() ? null : new Cause.Proof(secret.hash(), secret),
        random.nextInt(2) * random.nextLong(1L << 40),
        random.nextInt(2) * random.nextLong(1L << 40));
  }

  @Test
  void aRelayedTradeTakesLittleMoreThanItsSecret() {
    journal.add(relayed(1));
    long first = journal.freeze().end();
    journal.add(relayed(2));
    assertThat(journal.freeze().end() - first).isEqualTo(42);
    assertThat(read(journal, 0)).containsExactly(relayed(1), relayed(2));
  }

  @Test
  void aTradesSecondLegRepeatsNeitherItsSecretNorItsReference() {
    journal.add(own(1, 1), own(2, 2));
    long first = journal.freeze().end();
    journal.add(own(3, 1));
    assertThat(journal.freeze().end() - first).isEqualTo(9);
    assertThat(read(journal, 0)).containsExactly(own(1, 1), own(2, 2), own(3, 1));
  }

  private static JournalLine own(long sequence, long trade) {
    Secret secret = new Secret(trade, 0, 0, 0);
    Cause.Origin origin = new Cause.Origin(new ClientId("desk"), new Reference("t-" + trade), 1);
    Cause.Proof proof = new Cause.Proof(secret.hash(), secret);
    Cause cause = new Cause(Cause.Kind.TRADE, origin, proof, sequence, 0);
    return new JournalLine.Posting(sequence, 5, new AccountPath("main"), EURO, 1, sequence, cause);
  }

  @Test
  void readingCannotStartAmidPostings() {
    journal.add(relayed(1));
    long first = journal.freeze().end();
    journal.add(relayed(2));
    assertThatThrownBy(() -> read(journal, first)).isInstanceOf(MalformedException.class);
  }

  private static JournalLine relayed(long number) {
    Secret secret = new Secret(number, 0, 0, 0);
    Cause.Proof proof = new Cause.Proof(secret.hash(), secret);
    Cause cause = new Cause(Cause.Kind.TRADE, null, proof, 9_000_000 + number, 5_000_000 + number);
    return new JournalLine.Posting(
        number, 5, new AccountPath("a-child"), EURO, 100_000, 10_000_000 + 100_000 * number, cause);
  }

  private static List<JournalLine> read(WrittenJournal from, long address) {
    List<JournalLine> lines = new ArrayList<>();
    new JournalLines(from.freeze(), new Checkpoint(address, 0)).forEachRemaining(lines::add);
    return lines;
  }
}

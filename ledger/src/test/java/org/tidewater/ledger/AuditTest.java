package org.tidewater.ledger;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.MAIN;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tidewater.ledger.audit.Auditor;
import org.tidewater.ledger.audit.ChainHead;
import org.tidewater.ledger.audit.Findings.Check;
import org.tidewater.ledger.audit.Heading;
import org.tidewater.ledger.audit.ParentStatement;
import org.tidewater.ledger.audit.ParentStatement.Settlement;
import org.tidewater.ledger.audit.Reconciliation;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.config.Limits;
import org.tidewater.ledger.posting.JournalLine;
import org.tidewater.ledger.posting.StatementQuery;
import org.tidewater.ledger.posting.StatementReader;
import org.tidewater.ledger.tape.Compact;
import org.tidewater.ledger.tape.Page;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.MalformedException;
import org.tidewater.protocol.wire.Sha256;

/** An honest export passes, and each check fails alone on a forgery made for it. */
class AuditTest {
  private static final int TRADES = 20;
  private static final AccountPath SPARE = new AccountPath("fund/spare");

  private final TestNetwork net = TestNetwork.standard(Limits.DEFAULT.withHistory(1L << 40, 512));
  private final List<byte[]> export = new ArrayList<>();
  private final List<JournalLine.Posting> postings = new ArrayList<>();

  AuditTest() {
    net.fund("alpha", SHARE, 1_000);
    net.fund("beta", EURO, 1_000);
    net.apply("alpha", new Command.Open(SPARE));
    net.instruct("alpha", new Order.Move(MAIN, SPARE, new Leg(SHARE, new Amount(100))));
    trade();
    net.ledgers.get("alpha").export().forEach(block -> export.add(block.clone()));
    StatementReader reader = read("alpha", null, 0);
    Stream.generate(reader::nextMovement).takeWhile(Objects::nonNull).forEach(postings::add);
  }

  private void trade() {
    for (int i = 0; i < TRADES; i++) {
      net.buy("beta", net.sell("alpha", 3, 7));
      net.pass(10);
    }
  }

  @Test
  void everyHonestLedgerPassesAndAgreesWithItsParents() {
    net.ledgers.forEach((name, ledger) -> {
      Auditor auditor = new Auditor(ledger.export(), List.of());
      for (Heading.Parent parent : auditor.heading().parents()) {
        assertThat(
                auditor.reconcile(statement(parent.name().value(), name, 0, _ -> {})).isComplete())
            .isTrue();
      }
      assertThat(auditor.findings().failed()).as(name).isEmpty();
    });
    Auditor alpha = new Auditor(export, List.of());
    assertThat(alpha.secrets()).isEqualTo(1 + 2 * TRADES);
    assertThat(alpha.reconcile(statement("bank1", "alpha", 0, _ -> {})).compared())
        .isEqualTo(TRADES);
  }

  @Test
  void aStatementThatStartsOrEndsElsewhereIsComparedWhereTheyOverlap() {
    long laterMillis = postings.get(postings.size() - 10).timeMillis();
    trade();
    Auditor auditor = new Auditor(export, List.of());

    assertThat(auditor.reconcile(statement("cust1", "alpha", laterMillis, _ -> {})))
        .isEqualTo(new Reconciliation(5, 1 + TRADES - 5, false));
    assertThat(auditor.findings().failed()).isEmpty();
  }

  @Test
  void aStatementThatBeginsAfterTheExportFailsNothing() {
    trade();
    net.pass(1_000);
    Auditor auditor = new Auditor(export, List.of());

    assertThat(auditor.reconcile(statement("cust1", "alpha", net.nowMillis, _ -> {})))
        .isEqualTo(new Reconciliation(0, 1 + TRADES, false));
    assertThat(auditor.findings().failed()).isEmpty();
  }

  @Test
  void aStatementFromBeforeTheExportIsNotComplete() {
    ParentStatement early = statement("cust1", "alpha", 0, _ -> {});
    net.buy("beta", net.sell("alpha", 3, 7));
    net.pass(10);
    Auditor auditor = new Auditor(net.ledgers.get("alpha").export(), List.of());

    assertThat(auditor.reconcile(early)).isEqualTo(new Reconciliation(1 + TRADES, 1, false));
  }

  @Test
  void aChangedPageBreaksTheChainEvenWithItsChecksumMended() {
    Page.seal(replace(text("r6"), text("r7")));
    reseal();
    assertThat(failed()).containsExactly(Check.CHAIN);
  }

  @Test
  void aChainRewrittenToItsEndIsCaughtOnlyByAnEarlierHead() {
    ChainHead head = new Auditor(export, List.of()).heading().head();
    replace(text("r6"), text("r7"));
    rechain();
    trade();

    assertThat(failed()).isEmpty();
    assertThat(new Auditor(export, List.of(head)).findings().failed()).containsExactly(Check.CHAIN);
    assertThat(new Auditor(net.ledgers.get("alpha").export(), List.of(head)).findings().failed())
        .isEmpty();
  }

  @Test
  void booksThatDifferFromThePostingsFail() {
    export.get(1)[export.get(1).length - 1]++;
    reseal();
    assertThat(failed()).containsExactly(Check.BALANCES);
  }

  @Test
  void aMoveThatCreditsMoreThanItDebitsFails() {
    // The credit's account is spelt out, and then come its asset's slot, its amount and balance.
    Matcher credit =
        Pattern.compile(SPARE.value() + ".\\x64\\x64", Pattern.DOTALL)
            .matcher(
                pages().stream()
                    .map(page -> new String(page, StandardCharsets.ISO_8859_1))
                    .collect(joining()));
    assertThat(credit.find()).isTrue();
    byte[] honest = credit.group().getBytes(StandardCharsets.ISO_8859_1);
    byte[] forged = honest.clone();
    Arrays.fill(forged, forged.length - 2, forged.length, (byte) 101);
    replace(honest, forged);
    export.get(1)[export.get(1).length - 1]++;
    rechain();
    assertThat(failed()).containsExactly(Check.CONSERVATION);
  }

  @Test
  void aSecretThatDoesNotOpenItsHashFails() {
    ByteWriter secret = new ByteWriter();
    postings.getFirst().cause().proof().secret().write(secret);
    replace(secret.toArray(), new byte[secret.size()]);
    rechain();
    assertThat(failed()).containsExactly(Check.SECRETS);
  }

  @Test
  void aParentThatDropsAddsOrChangesASettlementFails() {
    List<Consumer<List<Settlement>>> forgeries =
        List.of(
            List::removeFirst,
            List::removeLast,
            all -> all.remove(5),
            all -> all.set(5, new Settlement(all.get(5).position(), SHARE, -4, all.get(5).hash())),
            all -> all.set(5, new Settlement(all.get(5).position(), SHARE, -3, "another")),
            all -> all.add(6, new Settlement(all.get(5).position() + 1, SHARE, -3, "extra")));
    for (Consumer<List<Settlement>> forgery : forgeries) {
      Auditor auditor = new Auditor(export, List.of());
      auditor.reconcile(statement("cust1", "alpha", 0, forgery));
      assertThat(auditor.findings().failed()).containsExactly(Check.PARENT);
    }
    Auditor auditor = new Auditor(export, List.of());
    auditor.reconcile(statement("cust2", "beta", 0, _ -> {}));
    assertThat(auditor.findings().toString()).contains("not that of a parent of alpha");
  }

  @Test
  void noBitOfAnExportChangesUnnoticed() {
    assertThat(pages()).hasSizeGreaterThan(2);
    for (byte[] block : export) {
      for (int bit = 0; bit < block.length * Byte.SIZE; bit++) {
        flip(block, bit);
        assertThat(isVerified()).as("block %d, bit %d", export.indexOf(block), bit).isFalse();
        flip(block, bit);
      }
    }
    assertThat(isVerified()).isTrue();
  }

  @Test
  void anExportCannotPassForOneThatHasNoSeal() {
    export.getFirst()[Integer.BYTES] = 1;
    assertThat(failed()).containsExactly(Check.CHAIN);
  }

  private static void flip(byte[] block, int bit) {
    block[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
  }

  private boolean isVerified() {
    try {
      return failed().isEmpty();
    } catch (MalformedException _) {
      return false;
    }
  }

  @Test
  void anExportThatIsCutShortIsRefused() {
    export.removeLast();
    assertThatThrownBy(this::failed).hasMessageContaining("cut short");
  }

  private Set<Check> failed() {
    return new Auditor(export, List.of()).findings().failed();
  }

  private StatementReader read(String ledger, AccountPath account, long fromMillis) {
    return new StatementReader(
        net.ledgers.get(ledger).postings(),
        new StatementQuery(account, null, fromMillis, Long.MAX_VALUE));
  }

  /** A forger would make its own closing balances add up, so these do. */
  private ParentStatement statement(
      String parent, String child, long fromMillis, Consumer<List<Settlement>> forgery) {
    AccountPath omnibus = AccountPath.omnibusOf(new LedgerName(child));
    StatementReader reader = read(parent, omnibus, fromMillis);
    Map<Asset, Long> opening = reader.balances();
    List<Settlement> movements = new ArrayList<>();
    for (JournalLine.Posting next = reader.nextMovement();
        next != null;
        next = reader.nextMovement()) {
      movements.add(Settlement.of(next.cause().childPosition(), next));
    }
    forgery.accept(movements);
    Map<Asset, Long> closing = new TreeMap<>(opening);
    movements.forEach(movement -> closing.merge(movement.asset(), movement.amount(), Long::sum));
    long sent = net.ledgers.get(parent).links().get(omnibus.child()).sent();
    return new ParentStatement(
        new LedgerName(parent),
        omnibus,
        null,
        fromMillis == 0,
        sent,
        opening,
        movements.iterator(),
        () -> closing);
  }

  private static byte[] text(String text) {
    ByteWriter out = new ByteWriter();
    Compact.writeText(text, out);
    return out.toArray();
  }

  private List<byte[]> pages() {
    return export.subList(2, export.size() - 1);
  }

  /** Returns the page that it changed. */
  private byte[] replace(byte[] old, byte[] forged) {
    for (byte[] page : pages()) {
      int at =
          new String(page, StandardCharsets.ISO_8859_1)
              .indexOf(new String(old, StandardCharsets.ISO_8859_1));
      if (at >= 0) {
        System.arraycopy(forged, 0, page, at, forged.length);
        return page;
      }
    }
    throw new AssertionError("no page holds those bytes");
  }

  /**
   * Mends every checksum, link, the head and the seal, by the layouts in docs/reference/formats.md.
   */
  private void rechain() {
    for (int i = 0; i < pages().size() - 1; i++) {
      Page.seal(pages().get(i));
      System.arraycopy(Sha256.newDigest().digest(pages().get(i)), 0, pages().get(i + 1), 9, 32);
    }
    byte[] last = pages().getLast();
    MessageDigest head = Sha256.newDigest();
    head.update(last, 9, 32);
    head.update(last, 43, last.length - 43);
    byte[] digits = HexFormat.of().formatHex(head.digest()).getBytes(StandardCharsets.UTF_8);
    System.arraycopy(
        digits, 0, export.getFirst(), export.getFirst().length - digits.length, digits.length);
    reseal();
  }

  private void reseal() {
    MessageDigest seal = Sha256.newDigest();
    for (byte[] block : export.subList(0, export.size() - 1)) {
      seal.update(new ByteWriter().writeBytes(block).toArray());
    }
    export.set(export.size() - 1, seal.digest());
  }
}

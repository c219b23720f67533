package org.tidewater.ledger;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tidewater.ledger.TestNetwork.CLIENT;
import static org.tidewater.ledger.TestNetwork.EURO;
import static org.tidewater.ledger.TestNetwork.SHARE;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.tidewater.ledger.TestNetwork.Handle;
import org.tidewater.ledger.access.Credentials;
import org.tidewater.ledger.command.Access;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.command.CredentialName;
import org.tidewater.ledger.command.Grant;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Rights;
import org.tidewater.ledger.command.Subtree;
import org.tidewater.ledger.link.Link;
import org.tidewater.ledger.table.DamagedMemoryError;
import org.tidewater.ledger.tape.FrozenTape;
import org.tidewater.ledger.tape.Shelf;
import org.tidewater.ledger.view.BalanceQuery;
import org.tidewater.ledger.view.Locks;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Tree;

/** Flips a bit in each element of every array that a ledger has. A read is then right, or fails. */
class DamagedMemoryTest {
  private record Table(String owner, Object array) {}

  private record Counter(Object owner, Field field) {
    void flip(int bit) throws IllegalAccessException {
      switch (field.get(owner)) {
        case Long value -> field.setLong(owner, value ^ (1L << bit));
        case Integer value -> field.setInt(owner, value ^ (1 << bit));
        case Boolean value -> field.setBoolean(owner, !value);
        default -> throw new AssertionError(field);
      }
    }

    @Override
    public String toString() {
      return field.getDeclaringClass().getSimpleName() + "." + field.getName();
    }
  }

  private final TestNetwork net = TestNetwork.standard();
  private final List<Reference> references = new ArrayList<>();
  private final Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
  private final List<Table> arrays = new ArrayList<>();
  private final List<Counter> counters = new ArrayList<>();
  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(strings = {"alpha", "C"})
  void noFlippedBitOfATableIsReadSentOrCopied(String name) throws IllegalAccessException {
    trade();
    Ledger ledger = net.ledgers.get(name);
    List<Supplier<?>> reads = reads(ledger);
    List<?> sound = reads.stream().map(Supplier::get).toList();
    collect("", ledger);

    Set<String> wrong = new TreeSet<>();
    Set<String> caught = new TreeSet<>();
    for (Table table : arrays) {
      for (int at = 0; at < length(table.array()); at++) {
        int bit = random.nextInt(Long.SIZE);
        flip(table.array(), at, bit);
        for (int read = 0; read < reads.size(); read++) {
          try {
            if (!reads.get(read).get().equals(sound.get(read))) {
              wrong.add(table.owner() + " in read " + read);
            }
          } catch (DamagedMemoryError | RuntimeException _) {
            caught.add(table.owner());
          }
        }
        flip(table.array(), at, bit);
      }
    }

    assertThat(wrong).isEmpty();
    assertThat(caught).contains("Rows.pages", "Tape.tail", "AccountNames.pages", "Outbox.runs");
    assertThat(reads.stream().map(Supplier::get).toList()).isEqualTo(sound);
  }

  @ParameterizedTest
  @ValueSource(strings = {"acknowledged", "received"})
  void aDamagedPositionOfALinkIsNotStatedOrCopied(String position)
      throws ReflectiveOperationException {
    trade();
    Ledger ledger = net.ledgers.get("alpha");
    for (Link link : ledger.links().all()) {
      field(link, position).setLong(link, field(link, position).getLong(link) ^ 4);
    }

    assertThatThrownBy(() -> ledger.balances(new BalanceQuery(null, null, null, 5, null, 99)))
        .isInstanceOf(DamagedMemoryError.class);
    assertThatThrownBy(ledger::snapshot).isInstanceOf(DamagedMemoryError.class);
  }

  @Test
  void noFlippedBitOfAPlainNumberIsRead() throws IllegalAccessException {
    assertThat(misreadAfterFlips(/* areFinal= */ false)).isEmpty();
  }

  @Test
  @ExpectedToFail(value = "diverged-answers-first", withExceptions = AssertionError.class)
  void norIsOneOfAnObjectThatNeverChanges() throws IllegalAccessException {
    assertThat(misreadAfterFlips(/* areFinal= */ true)).isEmpty();
  }

  private Set<String> misreadAfterFlips(boolean areFinal) throws IllegalAccessException {
    trade();
    Set<String> wrong = new TreeSet<>();
    for (Ledger ledger : net.ledgers.values()) {
      List<Supplier<?>> reads = reads(ledger).stream().skip(1).toList();
      List<?> sound = reads.stream().map(Supplier::get).toList();
      long digest = ledger.digest();
      counters.clear();
      collect("", ledger);
      counters.removeIf(counter -> Modifier.isFinal(counter.field().getModifiers()) != areFinal);
      assertThat(counters).isNotEmpty();
      for (Counter counter : counters) {
        for (int bit : List.of(0, 3, 17)) {
          counter.flip(bit);
          // A read is not released once the digest has changed.
          if (ledger.digest() == digest && isAnyWrong(reads, sound)) {
            wrong.add(counter.toString());
          }
          counter.flip(bit);
        }
      }
    }
    return wrong;
  }

  private static boolean isAnyWrong(List<Supplier<?>> reads, List<?> sound) {
    for (int read = 0; read < reads.size(); read++) {
      try {
        if (!reads.get(read).get().equals(sound.get(read))) {
          return true;
        }
      } catch (DamagedMemoryError | RuntimeException _) {
        // The read fails, which is right.
      }
    }
    return false;
  }

  /** A record's fields cannot be set, so the damaged one is built beside its old checksum. */
  @Test
  void aRevokedCredentialThatDamageRevivesAdmitsNobody() throws ReflectiveOperationException {
    Ledger ledger = net.ledgers.get("alpha");
    String token = "d".repeat(64);
    Grant grant =
        new Grant(
            new CredentialName("desk"), new ClientId("desk"), Rights.READER, Subtree.WHOLE, token);
    ledger.apply(net.nowMillis + 1, new Access.Issue(grant));
    ledger.apply(net.nowMillis + 1, new Access.Revoke(grant.name()));
    Credentials credentials = ledger.credentials();
    @SuppressWarnings("unchecked")
    var byToken = (Map<String, Object>) field(credentials, "byToken").get(credentials);
    Object sound = requireNonNull(byToken.get(token));
    var constructor = sound.getClass().getDeclaredConstructors()[0];
    constructor.setAccessible(true);
    byToken.put(
        token,
        constructor.newInstance(
            new Credentials.Issued(grant, net.nowMillis + 1, 0),
            field(sound, "checksum").get(sound)));

    assertThatThrownBy(() -> credentials.findByToken(token)).isInstanceOf(DamagedMemoryError.class);
    assertThatThrownBy(credentials::all).isInstanceOf(DamagedMemoryError.class);
  }

  private static Field field(Object owner, String name) throws NoSuchFieldException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }

  /** It leaves outcomes, open and short sales, locks, and messages that nobody has taken. */
  private void trade() {
    net.fund("alpha", SHARE, 1_000);
    net.fund("beta", EURO, 1_000);
    for (int trade = 0; trade < 6; trade++) {
      if (trade == 3) {
        net.hold(hop -> hop.message() instanceof Message.Claim);
      }
      Handle sale = net.sell("alpha", trade == 5 ? 5_000 : 10, 20);
      references.add(sale.first.reference());
      net.buy("beta", sale);
      net.run();
    }
    references.add(net.sell("alpha", 1, 1).first.reference());
  }

  private List<Supplier<?>> reads(Ledger ledger) {
    Locks.Query locks = new Locks.Query(Subtree.WHOLE, Subtree.WHOLE, null, null, 99);
    return List.of(
        () -> ledger.snapshot().stream().map(ByteBuffer::wrap).toList(),
        () -> ledger.balances(new BalanceQuery(null, null, null, 5, null, 99)),
        () -> ledger.accounts(null, null, 99),
        () -> references.stream().map(reference -> ledger.lookUp(CLIENT, reference)).toList(),
        () -> ledger.events(CLIENT, 0, 99),
        () -> ledger.openInstructions(ListingTest.query(null, 99), net.nowMillis).finish(),
        () -> ledger.locks(locks, EnumSet.allOf(Tree.class)).finish(),
        () -> ledger.health(net.nowMillis),
        () -> ledger.exposure(net.nowMillis),
        () -> {
          FrozenTape tape = ledger.postings().tape();
          return ByteBuffer.wrap(tape.pages().apply(tape.pageOf(tape.end())));
        });
  }

  private void collect(String owner, Object object) throws IllegalAccessException {
    if (object == null || object instanceof Shelf || object instanceof Enum || !seen.add(object)) {
      return;
    }
    switch (object) {
      case long[] _, int[] _, byte[] _, ByteBuffer _ -> arrays.add(new Table(owner, object));
      case Object[] all -> collect(owner, Arrays.asList(all));
      case Map<?, ?> map -> collect(owner, map.values());
      case Collection<?> all -> {
        for (Object each : all) {
          collect(owner, each);
        }
      }
      default -> collectFields(object);
    }
  }

  private void collectFields(Object object) throws IllegalAccessException {
    for (Class<?> type = object.getClass();
        type.getName().startsWith("org.tidewater");
        type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers()) && field.trySetAccessible()) {
          if (field.getType().isPrimitive() && !type.isRecord() && !type.isHidden()) {
            counters.add(new Counter(object, field));
          }
          collect(type.getSimpleName() + "." + field.getName(), field.get(object));
        }
      }
    }
  }

  private static int length(Object array) {
    return array instanceof ByteBuffer buffer ? buffer.capacity() : Array.getLength(array);
  }

  private static void flip(Object array, int at, int bit) {
    byte inByte = (byte) (1 << (bit % Byte.SIZE));
    switch (array) {
      case long[] longs -> longs[at] ^= 1L << bit;
      case int[] ints -> ints[at] ^= 1 << bit;
      case byte[] bytes -> bytes[at] ^= inByte;
      case ByteBuffer buffer -> buffer.put(at, (byte) (buffer.get(at) ^ inByte));
      default -> throw new AssertionError(array);
    }
  }
}

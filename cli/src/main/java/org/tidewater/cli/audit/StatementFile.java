package org.tidewater.cli.audit;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.Statement;
import org.tidewater.api.text.Decimals;
import org.tidewater.ledger.audit.ParentStatement;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.LedgerName;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;

/**
 * A parent's JSON statement, read a movement at a time. One that is not whole throws an unchecked
 * exception when the fault is reached.
 */
final class StatementFile implements Closeable {
  private static final ObjectReader PARTS =
      Json.MAPPER.reader().without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private static final Pattern HASH = Pattern.compile("[0-9a-f]{64}");

  private final JsonParser parser;

  StatementFile(Path path) throws IOException {
    parser = PARTS.createParser(Files.newInputStream(path));
  }

  ParentStatement read() {
    expect(parser.nextToken() == JsonToken.START_OBJECT, "it is not a JSON object");
    enter("heading", JsonToken.START_OBJECT);
    Statement.Heading heading = PARTS.forType(Statement.Heading.class).readValue(parser);
    expect(
        heading.version() == Statement.VERSION,
        "it has version " + heading.version() + ", and this release reads " + Statement.VERSION);
    Map<Asset, Long> opening = balances("opening");
    enter("movements", JsonToken.START_ARRAY);
    parser.nextToken();
    return new ParentStatement(
        new LedgerName(present(heading.ledger(), "it names no ledger")),
        new AccountPath(present(heading.account(), "it is of a whole ledger, not of @child")),
        heading.asset() == null ? null : Asset.of(heading.asset()),
        heading.from() == null,
        Objects.requireNonNullElse(heading.linkPosition(), 0L),
        opening,
        new Movements(),
        () -> balances("closing"));
  }

  /** Moves to the value of the next field, which must have this name and start so. */
  private void enter(String name, JsonToken start) {
    expect(
        name.equals(parser.nextName()) && parser.nextToken() == start,
        "\"" + name + "\" is not where the API puts it");
  }

  private Map<Asset, Long> balances(String name) {
    enter(name, JsonToken.START_ARRAY);
    Statement.Balance[] listed = PARTS.forType(Statement.Balance[].class).readValue(parser);
    Map<Asset, Long> balances = new TreeMap<>();
    for (Statement.Balance held : listed) {
      Asset asset =
          asset(
              present(present(held, "a balance is null").asset(), "a balance has no asset"),
              held.balance());
      balances.merge(asset, units(asset, held.balance()), Long::sum);
    }
    return balances;
  }

  private static Asset asset(String code, @Nullable String amount) {
    return Decimals.assetAsWritten(code, present(amount, "an amount is missing"));
  }

  private static long units(Asset asset, @Nullable String amount) {
    String signed = present(amount, "an amount is missing");
    return signed.startsWith("-")
        ? -Decimals.parse(asset, signed.substring(1)).units()
        : Decimals.parse(asset, signed).units();
  }

  private static <T> T present(@Nullable T value, String otherwise) {
    expect(value != null, otherwise);
    return requireNonNull(value);
  }

  private static void expect(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalArgumentException(otherwise);
    }
  }

  @Override
  public void close() {
    parser.close();
  }

  private final class Movements implements Iterator<ParentStatement.Settlement> {
    private final ObjectReader reader = PARTS.forType(Statement.Movement.class);

    @Override
    public boolean hasNext() {
      return parser.currentToken() != JsonToken.END_ARRAY;
    }

    @Override
    public ParentStatement.Settlement next() {
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      expect(parser.currentToken() == JsonToken.START_OBJECT, "a movement is not an object");
      Statement.Movement movement = reader.readValue(parser);
      parser.nextToken();
      Asset asset = asset(present(movement.asset(), "a movement has no asset"), movement.amount());
      // A corporate action's vouchers come down the link under no hash.
      boolean isIncome = "income".equals(movement.kind()) && movement.hash() == null;
      String hash = isIncome ? "" : present(movement.hash(), "a movement has no hash");
      // The report quotes it, and must not be given lines by the parent.
      expect(isIncome || HASH.matcher(hash).matches(), "a hash is 64 hexadecimal digits");
      return new ParentStatement.Settlement(
          present(movement.childPosition(), "it is not of a child's omnibus"),
          asset,
          units(asset, movement.amount()),
          hash);
    }
  }
}

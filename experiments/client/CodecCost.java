import java.time.*;
import java.util.*;
import java.util.function.*;
import org.tidewater.api.json.*;
import org.tidewater.ledger.command.*;
import org.tidewater.protocol.value.*;
import org.tidewater.server.translate.*;
import org.tidewater.protocol.wire.ByteWriter;
import org.tidewater.protocol.wire.ByteReader;

/** An instruction's way in and its receipt's and outcome's ways out, as JSON and as compact bytes. */
public final class CodecCost {
  static final int N = 200;
  static long sink;

  public static void main(String[] args) {
    Random random = new Random(1);
    Instant now = Instant.ofEpochMilli(System.currentTimeMillis());
    List<InstructionRequest> requests = new ArrayList<>();
    List<Ticket> tickets = new ArrayList<>();
    List<Outcome> outcomes = new ArrayList<>();
    for (int i = 0; i < N; i++) {
      String reference = "h5k2j8s0q1-" + (10_000_000 + i);
      String account = "fund-3/desk-1/book-4/a" + random.nextInt(100_000);
      var builder = i % 2 == 0 ? InstructionRequest.deliver(reference, now) : InstructionRequest.receive(reference, now);
      builder.leg(Asset.of("US0378331005"), 1 + random.nextInt(99_999), account).leg(Asset.of("USD"), 1 + random.nextInt(1 << 30), account);
      byte[] hash = new byte[32];
      random.nextBytes(hash);
      tickets.add(Orders.settle(builder.build()).ticketFor(HashLock.read(new ByteReader(hash))));
      requests.add(builder.ticket(i % 2 == 0 ? null : tickets.getLast().text()).build());
      outcomes.add(new Outcome(1_000_000 + i, reference, InstructionStatus.SETTLED, now));
    }
    List<Order.Settle> orders = requests.stream().map(Orders::settle).toList();
    var batchReader = Documents.batchReaderFor(InstructionRequest.class);
    var replyReader = Json.MAPPER.readerFor(Json.MAPPER.getTypeFactory().constructParametricType(Batch.Reply.class, Receipt.class));
    Supplier<byte[]> jsonBatch = () -> Json.MAPPER.writeValueAsBytes(new Batch<>(requests));
    Supplier<byte[]> jsonReply = () -> {
      List<ItemResult<Object>> results = new ArrayList<>();
      for (int i = 0; i < N; i++) {
        results.add(ItemResult.of(new Receipt(requests.get(i).reference(), InstructionStatus.PENDING, true, i % 2 == 0 ? tickets.get(i).text() : null, null)));
      }
      return Json.MAPPER.writeValueAsBytes(new Batch.Reply<>(results));
    };
    Supplier<byte[]> jsonEvents = () -> Json.MAPPER.writeValueAsBytes(new Outcome.Page(outcomes, 0));
    Supplier<byte[]> compactBatch = () -> each((i, out) -> OrderCodec.write(orders.get(i), out.writeString(requests.get(i).reference())));
    Supplier<byte[]> compactReply = () -> each((i, out) -> out.writeByte(1).writeNullable(i % 2 == 0 ? tickets.get(i).hash() : null, HashLock::write));
    Supplier<byte[]> compactEvents = () -> each((i, out) -> out.writeString(outcomes.get(i).reference()).writeByte(1).writeLong(now.toEpochMilli()));

    time("JSON instruction", jsonBatch, bytes -> {
      for (Object item : batchReader.<Batch<?>>readValue(bytes).items()) {
        sink += Orders.settle((InstructionRequest) item).priority() + Orders.reference(((InstructionRequest) item).reference()).value().length();
      }
    });
    time("JSON receipt", jsonReply, bytes -> sink += replyReader.<Batch.Reply<?>>readValue(bytes).results().size());
    time("JSON outcome", jsonEvents, bytes -> sink += Json.MAPPER.readValue(bytes, Outcome.Page.class).events().size());
    time("compact instruction", compactBatch, bytes -> all(bytes, in -> List.of(Reference.read(in), OrderCodec.read(in))));
    time("compact receipt", compactReply, bytes -> all(bytes, in -> Arrays.asList(in.readByte(), in.readNullable(HashLock::read))));
    time("compact outcome", compactEvents, bytes -> all(bytes, in -> List.of(in.readString(), in.readByte(), in.readLong())));
  }

  static byte[] each(BiConsumer<Integer, ByteWriter> write) {
    ByteWriter out = new ByteWriter();
    for (int i = 0; i < N; i++) {
      write.accept(i, out);
    }
    return out.toArray();
  }

  static void all(byte[] bytes, Function<ByteReader, List<?>> read) {
    for (ByteReader in = new ByteReader(bytes); in.remaining() > 0; ) {
      sink += read.apply(in).size();
    }
  }

  static void time(String what, Supplier<byte[]> write, Consumer<byte[]> read) {
    byte[] bytes = write.get();
    System.out.printf("%-20s %4d bytes; written in %4d ns, read in %4d ns%n", what, bytes.length / N,
        best(() -> sink += write.get().length), best(() -> read.accept(bytes)));
  }

  static long best(Runnable batch) {
    long best = Long.MAX_VALUE;
    for (long end = System.nanoTime() + 1_200_000_000L; System.nanoTime() < end; ) {
      long began = System.nanoTime();
      for (int i = 0; i < 50; i++) {
        batch.run();
      }
      best = Math.min(best, (System.nanoTime() - began) / 50 / N);
    }
    return best;
  }
}

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.*;
import io.netty.channel.*;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.*;
import io.netty.handler.ssl.*;
import java.lang.management.*;
import java.net.InetSocketAddress;
import java.nio.file.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;
import org.tidewater.api.client.*;
import org.tidewater.api.json.*;
import org.tidewater.rigs.bench.Bench;
import org.tidewater.harness.audit.*;
import org.tidewater.network.client.Clients;
import org.tidewater.harness.audit.*;
import org.tidewater.harness.replay.*;
import org.tidewater.harness.workload.*;
import org.tidewater.server.pki.*;

/**
 * What the driver alone costs at a rate that no network here carries. A second process plays every
 * ledger over TLS on loopback: it accepts each instruction after 30 ms, and says 300 ms later that it
 * settled, in turns of 25 ms. Usage: DriverCost WORKLOAD [TRADES].
 */
public final class DriverCost {
  public static void main(String[] args) throws Exception {
    if (args[0].equals("mock")) {
      mock(Path.of(args[1]));
      return;
    }
    long began = System.nanoTime();
    Workload workload = WorkloadFiles.read(Path.of(args[0]));
    System.out.printf("read %s in %.1f s%n", workload.describe(), (System.nanoTime() - began) / 1e9);
    Path ca = Files.createTempFile("mock", ".pem");
    Process mock = new ProcessBuilder(ProcessHandle.current().info().command().orElseThrow(), "-Xmx2g",
        "--enable-native-access=ALL-UNNAMED", "-cp", System.getProperty("java.class.path"), "DriverCost", "mock", ca.toString()).start();
    String address = "127.0.0.1:" + mock.inputReader().readLine();
    Map<org.tidewater.protocol.value.LedgerName, ClientProfile> profiles = new HashMap<>();
    workload.topology().names().forEach(n -> profiles.put(n, new ClientProfile(n.value(), List.of(address), ca, "token")));
    try (Connector connector = Bench.newConnector(); Clients clients = Bench.newClients(connector, profiles)) {
      List<Trade> all = workload.trades();
      List<Trade> trades = args.length > 1 ? new ArrayList<>(all.subList(0, Integer.parseInt(args[1]))) : all;
      new Replay(workload.topology(), new ArrayList<>(all.subList(0, Math.min(trades.size(), 1_000_000))), clients).paired(Pairing.BY_NAME).run(_ -> {});
      began = System.nanoTime();
      Replay replay = new Replay(workload.topology(), trades, clients).paired(Pairing.BY_NAME);
      System.gc();
      System.out.printf("prepared in %.1f s; %d MB live%n", (System.nanoTime() - began) / 1e9,
          ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20);
      Duration before = ProcessHandle.current().info().totalCpuDuration().orElseThrow();
      FinalAnswers answers = replay.reportingEvery(Duration.ofSeconds(10)).run(System.out::println);
      Duration used = ProcessHandle.current().info().totalCpuDuration().orElseThrow().minus(before);
      System.out.printf("%d answers; %.1f us a trade%n", answers.count(), used.toNanos() / 1e3 / trades.size());
      began = System.nanoTime();
      Ideal ideal = IdealSettler.settle(workload);
      System.out.printf("ideal count %d in %.1f s%n", ideal.count(), (System.nanoTime() - began) / 1e9);
    } finally {
      mock.destroy();
      Files.delete(ca);
    }
  }

  private static void mock(Path ca) throws Exception {
    Authority authority = new Authority("mock");
    Files.writeString(ca, authority.identity().certificatePem());
    Identity identity = authority.issue(List.of("127.0.0.1"));
    SslContext tls = SslContextBuilder.forServer(identity.key(), identity.certificate()).build();
    Channel port = new ServerBootstrap().group(new MultiThreadIoEventLoopGroup(4, NioIoHandler.newFactory()))
        .channel(NioServerSocketChannel.class).childHandler(new ChannelInitializer<>() {
          protected void initChannel(Channel channel) {
            channel.pipeline().addLast(tls.newHandler(channel.alloc()), new HttpServerCodec(), new HttpObjectAggregator(1 << 20), new Api());
          }
        }).bind("127.0.0.1", 0).sync().channel();
    System.out.println(((InetSocketAddress) port.localAddress()).getPort());
  }

  private record Due(long atMillis, List<String> references) {}

  private static final class Api extends SimpleChannelInboundHandler<FullHttpRequest> {
    static final Map<String, Queue<Due>> DUE = new ConcurrentHashMap<>();
    static final String TICKET = "tw1." + "A".repeat(106);
    long event;
    int turns;

    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
      String[] path = request.uri().split("/");
      Queue<Due> due = DUE.computeIfAbsent(path[3], _ -> new ConcurrentLinkedQueue<>());
      switch (path[4]) {
        case "health" -> reply(context, "{\"done\":true}");
        case "status" -> reply(context, Json.MAPPER.writeValueAsString(blankStatus()));
        case "events" -> {
          context.writeAndFlush(new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK));
          context.executor().scheduleAtFixedRate(() -> tell(context, due), ThreadLocalRandom.current().nextInt(25), 25, MILLISECONDS);
        }
        default -> {
          String body = request.content().toString(US_ASCII);
          List<String> references = new ArrayList<>();
          StringBuilder results = new StringBuilder("error\treference\tstatus\tcreated\tticket\tevent\tmatching\n");
          for (int at = body.indexOf('\n') + 1; at < body.length(); at = body.indexOf('\n', at) + 1) {
            int end = body.indexOf('\t', at);
            references.add(body.substring(at, end));
            boolean hasTicket = body.startsWith("\td", end) && !body.substring(end, body.indexOf('\n', at)).contains("\ttrue\t");
            results.append('\t').append(references.getLast()).append("\tpending\ttrue\t").append(hasTicket ? TICKET : "").append("\t\t\n");
          }
          due.add(new Due(System.currentTimeMillis() + 330, references));
          context.executor().schedule(() -> reply(context, results.toString()), 30, MILLISECONDS);
        }
      }
    }

    private static Object blankStatus() {
      Map<String, Object> fields = new HashMap<>();
      for (var part : LedgerStatus.class.getRecordComponents()) {
        if (part.getType().isPrimitive()) {
          fields.put(part.getName().replaceAll("([A-Z])", "_$1").toLowerCase(Locale.ROOT), part.getType() == boolean.class ? false : 0);
        }
      }
      return fields;
    }

    private void tell(ChannelHandlerContext context, Queue<Due> due) {
      StringBuilder text = new StringBuilder(++turns % 16 == 0 ? ":\n\n" : "");
      long now = System.currentTimeMillis();
      String moment = Instant.ofEpochMilli(now).toString();
      while (!due.isEmpty() && due.peek().atMillis() <= now) {
        for (String reference : due.remove().references()) {
          text.append("data: ").append(++event).append('\t').append(reference).append("\tsettled\t").append(moment).append("\tmatched\n");
        }
      }
      if (!text.isEmpty()) {
        context.writeAndFlush(new DefaultHttpContent(Unpooled.wrappedBuffer(text.toString().getBytes(US_ASCII))));
      }
    }

    private static void reply(ChannelHandlerContext context, String json) {
      var response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK, Unpooled.wrappedBuffer(json.getBytes(US_ASCII)));
      HttpUtil.setContentLength(response, json.length());
      context.writeAndFlush(response);
    }
  }
}

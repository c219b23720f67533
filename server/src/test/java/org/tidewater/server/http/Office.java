package org.tidewater.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.tidewater.api.json.CredentialRequest;
import org.tidewater.api.json.CredentialRole;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.OpenAccount;
import org.tidewater.api.json.SupplyRequest;
import org.tidewater.api.text.Tokens;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.config.Limits;
import org.tidewater.protocol.message.Message;
import org.tidewater.protocol.value.Amount;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.Attempt;
import org.tidewater.protocol.value.Deadline;
import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Kind;
import org.tidewater.protocol.value.LedgerName;
import org.tidewater.protocol.value.Leg;
import org.tidewater.protocol.value.Scope;
import org.tidewater.protocol.value.Secret;
import org.tidewater.protocol.value.Tag;
import org.tidewater.protocol.value.Terms;
import org.tidewater.protocol.value.Ticket;
import org.tidewater.protocol.value.Tree;
import tools.jackson.databind.JsonNode;

/** The rig's cash root with two desks, "bank/emea" and "bank/apac". */
final class Office implements AutoCloseable {
  static final String PATH = "/v1/ledgers/reserve/";
  static final Asset EURO = Asset.of("EUR");

  private static final LedgerName CHILD = new LedgerName("child");
  private static final Secret CHILDS_SECRET = new Secret(5, 6, 7, 8);

  final ApiRig rig;
  private final Instant deadline;

  Office(Path folder, Instant deadline) throws Exception {
    this.deadline = deadline;
    rig = new ApiRig(folder, Limits.DEFAULT);
    issue("emea", CredentialRole.TRADER, "bank/emea");
    issue("apac", CredentialRole.TRADER, "bank/apac");
    issue("head", CredentialRole.TRADER, "bank");
  }

  /** Its token is its name. */
  void issue(String name, CredentialRole role, String account) throws Exception {
    succeed(
        ApiRig.RESERVE,
        "credentials",
        new CredentialRequest(name, null, role, account, Tokens.sha256(name)));
  }

  void fund(String desk, String account) throws Exception {
    succeed(desk, "accounts", new OpenAccount(account));
    succeed(ApiRig.RESERVE, "issues", SupplyRequest.of(account, account, EURO, 1_000));
  }

  /** The ticket of a payment that the child ledger expects, and does not claim by itself. */
  String expectedByChild() {
    HashLock hash = CHILDS_SECRET.hash();
    Ticket ticket = ticket(hash);
    fromChild(new Message.Expect(hash, terms()));
    return ticket.text();
  }

  /** Settles a transfer of 100 to a desk. The child pays it, with what the operator has paid it. */
  void receive(String desk, String account) throws Exception {
    succeed(ApiRig.RESERVE, "accounts", new OpenAccount("mint"));
    succeed(ApiRig.RESERVE, "issues", SupplyRequest.of("minted", "mint", EURO, 100));
    JsonNode paid =
        succeed(ApiRig.RESERVE, "instructions", payment("out", "mint", expectedByChild()).build());
    assertThat(paid.path("status").stringValue()).isEqualTo("locked");
    Attempt attempt;
    synchronized (rig.reserve) {
      attempt =
          rig.reserve.links().get(CHILD).after(0, 2).stream()
              .filter(sent -> !(sent instanceof Message.Speaks))
              .map(sent -> ((Message.Locked) sent).attempt())
              .findFirst()
              .orElseThrow();
    }
    fromChild(new Message.Claim(Tree.CASH, attempt, CHILDS_SECRET));
    JsonNode receipt = succeed(desk, "instructions", receipt("in", account).build());
    HashLock hash = Ticket.parse(receipt.path("ticket").stringValue()).hash();
    fromChild(new Message.Lock(new Attempt(hash, attempt.cutoff()), terms(), Tag.NONE));
  }

  private Terms terms() {
    Ticket any = ticket(CHILDS_SECRET.hash());
    return new Terms(Kind.TRANSFER, Scope.NETWORK, any.cash(), any.deadline());
  }

  private void fromChild(Message message) {
    synchronized (rig.reserve) {
      long position = rig.reserve.links().get(CHILD).received() + 1;
      rig.reserve.apply(
          System.currentTimeMillis(), new Command.Deliver(CHILD, position, List.of(message), 0));
    }
  }

  Ticket ticket(HashLock hash) {
    return new Ticket(
        hash, false, null, new Leg(EURO, new Amount(100)), new Deadline(deadline.toEpochMilli()));
  }

  InstructionRequest.Builder receipt(String reference, String account) {
    return InstructionRequest.receive(reference, deadline).leg(EURO, 100, account);
  }

  InstructionRequest.Builder payment(String reference, String account, String ticket) {
    return InstructionRequest.deliver(reference, deadline).leg(EURO, 100, account).ticket(ticket);
  }

  /** A POST, or a GET if there is no document. */
  HttpResponse<String> call(String token, String path, Object document) throws Exception {
    return document == null
        ? rig.send(token, "GET", PATH + path, "")
        : rig.send(token, "POST", PATH + path, Json.MAPPER.writeValueAsString(document));
  }

  JsonNode succeed(String token, String path, Object document) throws Exception {
    HttpResponse<String> response = call(token, path, document);
    assertThat(response.statusCode()).as("%s: %s", path, response.body()).isIn(200, 201);
    return Json.MAPPER.readTree(response.body());
  }

  @Override
  public void close() {
    rig.close();
  }
}

package org.tidewater.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tidewater.server.http.Office.EURO;

import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tidewater.api.json.CredentialRequest;
import org.tidewater.api.json.CredentialRole;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.MoveRequest;
import org.tidewater.api.json.OpenAccount;
import org.tidewater.api.json.PriorityChange;
import org.tidewater.files.iso.Aliases;
import org.tidewater.protocol.value.Secret;
import org.tidewater.server.http.route.Endpoint;

/** One desk does and asks the same while another is idle, and while it is busy. */
@Timeout(120)
class DeskIsolationTest {
  /** What follows from clocks. */
  private static final Pattern VARYING =
      Pattern.compile("\\d{4}-\\d\\d-\\d\\dT[\\d:.]+Z|\"(millis_left|text)\":(\"[^\"]*\"|\\d+)");

  private final Instant deadline = Instant.now().plus(Duration.ofDays(3));

  @TempDir Path folder;

  @Test
  void aDesksWholeViewIsTheSameWhateverAnotherDeskDoes() throws Exception {
    List<String> alone = view("emea", false);

    assertThat(view("emea", true)).containsExactlyElementsOf(alone);
    assertThat(alone)
        .anyMatch(line -> line.contains("\"next\""))
        .anyMatch(line -> line.contains("\"settled\""));
  }

  @Test
  void theSameComparisonSeesTheOtherDeskFromAboveIt() throws Exception {
    List<String> alone = view("head", false);

    assertThat(
            view("head", true).stream()
                .filter(line -> !alone.contains(line))
                .map(line -> line.split(" ", -1)[0]))
        .contains(
            "files",
            "balances",
            "balances/tree?open=bank/apac",
            "instructions/locked/senders",
            "locks",
            "instructions",
            "events?client=apac",
            "instructions/same?client=apac",
            "instructions/open/hold?hold_revision=0&client=apac",
            "moves");
  }

  @Test
  void aFundedPaymentWaitsAlikeWhateverAnotherDeskHolds() throws Exception {
    assertThat(fundedPayment(true)).containsExactlyElementsOf(fundedPayment(false));
  }

  @Test
  void aSupervisorsInstructionsDoNotCountItsWorkForAnotherDesk() throws Exception {
    assertThat(supervised(true)).containsExactlyElementsOf(supervised(false));
  }

  @Test
  void whoeverMayReadAClientsEventsIsToldTheirNumbers() throws Exception {
    try (Office office = new Office(folder, deadline)) {
      office.succeed("emea", "accounts", new OpenAccount("bank/emea/a"));
      office.succeed("emea", "instructions", office.receipt("in", "bank/emea/a").build());
      for (String token : List.of("emea", "head", ApiRig.RESERVE)) {
        assertThat(
                List.of(
                    office.succeed(token, "instructions/in/cancel?client=emea", Map.of()),
                    office.succeed(token, "instructions/in?client=emea", null)))
            .allMatch(state -> state.path("event").asLong(0) == 1);
      }
    }
  }

  /** What a desk sees of the instructions that a wider client has given on its accounts. */
  private List<String> supervised(boolean busy) throws Exception {
    try (Office office = new Office(folder, deadline)) {
      office.fund("emea", "bank/emea/a");
      office.fund("emea", "bank/emea/b");
      if (busy) {
        office.fund("apac", "bank/apac/a");
        office.fund("apac", "bank/apac/b");
        office.succeed("head", "moves", MoveRequest.of("x", "bank/apac/a", "bank/apac/b", EURO, 1));
      }
      office.succeed(
          "head", "moves", MoveRequest.of("moved", "bank/emea/a", "bank/emea/b", EURO, 1));
      String ticket = office.ticket(new Secret(1, 2, 3, 4).hash()).text();
      office.succeed(
          "head", "instructions", office.payment("open", "bank/emea/a", ticket).hold(true).build());
      View view = new View(office, "emea");
      view.add("instructions/open/cancel?client=head", Map.of());
      view.add("instructions/open/cancel?client=head", Map.of());
      view.add("instructions/open/advice?client=head", null);
      view.add("instructions/moved?client=head", null);
      view.add("instructions/moved?client=head&consistency=as_it_stands", null);
      // The operator's issues to the other desk come before this one.
      office.fund("emea", "bank/emea/c");
      view.add("instructions/bank%2Femea%2Fc?client=operator", null);
      assertThat(view.lines).allMatch(line -> line.contains(" 200 "));
      view.add("instructions/open/hold?hold_revision=0&client=head", Map.of());
      view.add("advices?client=head", null);
      readEverything(view);
      return view.lines;
    }
  }

  /** The desk's own cash comes by a transfer, and then it funds a short payment by a move. */
  private List<String> fundedPayment(boolean otherHolds) throws Exception {
    try (Office office = new Office(folder, deadline)) {
      if (otherHolds) {
        office.fund("apac", "bank/apac/a");
      }
      office.succeed("emea", "accounts", new OpenAccount("bank/emea/a"));
      office.succeed("emea", "accounts", new OpenAccount("bank/emea/b"));
      office.receive("emea", "bank/emea/a");
      String ticket = office.ticket(new Secret(1, 2, 3, 4).hash()).text();
      View view = new View(office, "emea");
      view.add("instructions", office.payment("short", "bank/emea/b", ticket).build());
      view.add("moves", MoveRequest.of("funds", "bank/emea/a", "bank/emea/b", EURO, 100));
      view.add("instructions/short", null);
      assertThat(view.lines.getFirst()).contains("\"status\":\"short\"");
      assertThat(view.lines.getLast()).contains("\"cause\":\"network\"");
      return view.lines;
    }
  }

  private List<String> view(String viewer, boolean busy) throws Exception {
    try (Office office = new Office(folder, deadline)) {
      String ticket = office.ticket(new Secret(1, 2, 3, 4).hash()).text();
      if (busy) {
        work(office, ticket);
      }
      office.fund("emea", "bank/emea/a");
      office.fund("emea", "bank/emea/b");
      View view = new View(office, viewer);
      act(view, ticket);
      probe(view);
      readEverything(view);
      return view.lines;
    }
  }

  private static void work(Office office, String ticket) throws Exception {
    office.issue("apac-reader", CredentialRole.READER, "bank/apac");
    office.fund("apac", "bank/apac/a");
    office.fund("apac", "bank/apac/deep/b");
    office.succeed(
        "apac",
        "instructions",
        office.payment("locked", "bank/apac/a", office.expectedByChild()).build());
    office.succeed(
        "apac", "moves", MoveRequest.of("same", "bank/apac/a", "bank/apac/deep/b", EURO, 7));
    office.succeed("apac", "instructions", office.receipt("open", "bank/apac/a").build());
    office.succeed(
        "apac", "instructions", office.payment("taken", "bank/apac/a", ticket).hold(true).build());
  }

  private static void act(View view, String ticket) throws Exception {
    view.add("moves", MoveRequest.of("same", "bank/emea/a", "bank/emea/b", EURO, 5));
    view.add("instructions", view.office.receipt("open", "bank/emea/a").build());
    view.add(
        "instructions", view.office.payment("taken", "bank/emea/a", ticket).hold(true).build());
    view.add("instructions", view.office.payment("taken-twice", "bank/emea/a", ticket).build());
    view.add("instructions/open/priority?priority_revision=0", new PriorityChange(3));
  }

  private static void probe(View view) throws Exception {
    for (String account : List.of("bank/apac/a", "bank/apac/deep", "bank/apac/a/below")) {
      view.add("moves", MoveRequest.of("to " + account, "bank/emea/a", account, EURO, 1));
      view.add("moves", MoveRequest.of("from " + account, account, "bank/emea/a", EURO, 1));
      view.add("instructions", view.office.receipt("into " + account, account).build());
      view.add("accounts", new OpenAccount(account));
      view.rehearse(account);
      view.rehearse(Aliases.of(account));
    }
    view.add("instructions/locked/senders", null);
    for (String reference : List.of("same", "open")) {
      view.add("instructions/" + reference + "?client=apac", null);
      for (String action :
          List.of(
              "hold?hold_revision=0&",
              "release?hold_revision=1&",
              "priority?priority_revision=0&",
              "cancel?")) {
        view.add(
            "instructions/" + reference + "/" + action + "client=apac",
            action.startsWith("priority") ? new PriorityChange(1) : Map.of());
      }
    }
    view.add(
        "credentials",
        new CredentialRequest("apac-reader", null, CredentialRole.READER, "bank/emea", null));
  }

  /** Every endpoint that reads, so that a new one is compared as soon as it exists. */
  private static void readEverything(View view) throws Exception {
    List<String> queries =
        List.of(
            "account=bank",
            "account=bank/apac",
            "account=bank/emea",
            "account=bank/emea/a",
            "client=apac",
            "client=apac-reader",
            "cursor=bank/apac/a",
            "levels=5",
            "open=bank/apac",
            "open=bank/emea:bank/apac/a",
            "after=2",
            "limit=1",
            "consistency=as_it_stands");
    for (Endpoint endpoint : Endpoint.values()) {
      if (endpoint.method().equals("GET") && endpoint != Endpoint.EVENT_STREAM) {
        String path = endpoint.path().replace("{reference}", "open");
        view.add(path, null);
        for (String query : queries) {
          if (endpoint.parameters().contains(query.split("=", -1)[0])) {
            view.add(path + "?" + query, null);
          }
        }
      }
    }
  }

  private static final class View {
    final List<String> lines = new ArrayList<>();

    /** Drawn afresh in each run. Any other ticket stays in the comparison. */
    private final List<String> ownTickets = new ArrayList<>();

    private final Office office;
    private final String token;

    View(Office office, String token) {
      this.office = office;
      this.token = token;
    }

    void add(String path, Object document) throws Exception {
      note(path, office.call(token, path, document));
    }

    void rehearse(String account) throws Exception {
      String file =
          "reference,side,isin,quantity,amount,currency,deadline,securities_account,cash_account\nrow,receive,,,1,EUR,%s,,%s\n"
              .formatted(Instant.now().plusSeconds(600), account);
      note("files", office.rig.send(token, "POST", Office.PATH + "files?dry_run=true", file));
    }

    private void note(String path, HttpResponse<String> response) {
      assertThat(response.statusCode()).as(response.body()).isLessThan(500);
      String body = response.body();
      if (response.statusCode() == 201) {
        Json.MAPPER.readTree(body).path("ticket").stringValueOpt().ifPresent(ownTickets::add);
      }
      for (String ticket : ownTickets) {
        body = body.replace(ticket, "*");
      }
      lines.add(path + " " + response.statusCode() + " " + VARYING.matcher(body).replaceAll("*"));
    }
  }
}

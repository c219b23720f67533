package org.tidewater.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static tools.jackson.core.StreamReadFeature.STRICT_DUPLICATE_DETECTION;

import com.networknt.schema.InputFormat;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.lang.reflect.RecordComponent;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.tidewater.api.json.Allegement;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.Approval;
import org.tidewater.api.json.BalancePage;
import org.tidewater.api.json.Batch;
import org.tidewater.api.json.BusinessDay;
import org.tidewater.api.json.BusinessDays;
import org.tidewater.api.json.CashTolerance;
import org.tidewater.api.json.Condition;
import org.tidewater.api.json.Counterparty;
import org.tidewater.api.json.CounterpartyCard;
import org.tidewater.api.json.CredentialRequest;
import org.tidewater.api.json.CredentialRole;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.FourEyes;
import org.tidewater.api.json.InstructionField;
import org.tidewater.api.json.InstructionPage;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionState;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.json.IssuedCredential;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.LedgerStatus;
import org.tidewater.api.json.ListedInstrument;
import org.tidewater.api.json.LockPage;
import org.tidewater.api.json.MoveRequest;
import org.tidewater.api.json.NearMiss;
import org.tidewater.api.json.OpenAccount;
import org.tidewater.api.json.Outcome;
import org.tidewater.api.json.PartialSettings;
import org.tidewater.api.json.Parts;
import org.tidewater.api.json.PauseSettings;
import org.tidewater.api.json.PriorityChange;
import org.tidewater.api.json.Procedure;
import org.tidewater.api.json.Receipt;
import org.tidewater.api.json.RecordedAction;
import org.tidewater.api.json.SettlementFail;
import org.tidewater.api.json.SupplyRequest;
import org.tidewater.api.json.Timeline;
import org.tidewater.api.json.UpgradeState;
import org.tidewater.api.json.Waiting;
import org.tidewater.api.json.WhoAmI;
import org.tidewater.api.operator.Card;
import org.tidewater.ledger.command.Order;
import org.tidewater.ledger.command.Split;
import org.tidewater.ledger.config.Limits;
import org.tidewater.protocol.value.Asset;
import org.tidewater.protocol.value.PartyName;
import org.tidewater.protocol.value.Scope;
import org.tidewater.server.http.route.Endpoint;
import org.tidewater.server.http.route.Router;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.BooleanNode;

/** Keeps the served OpenAPI document true. */
@Timeout(120)
class OpenApiTest {
  private static final String PREFIX = "/v1/ledgers/{ledger}/";

  private static ApiRig rig;
  private static JsonNode document;

  @BeforeAll
  static void start(@TempDir Path folder) throws Exception {
    rig = new ApiRig(folder, Limits.DEFAULT);
    document = Json.MAPPER.readTree(rig.send(null, "GET", Router.OPENAPI_PATH, "").body());
  }

  @Test
  void noObjectRepeatsAKey() throws Exception {
    String text = rig.send(null, "GET", Router.OPENAPI_PATH, "").body();

    assertThat(JsonMapper.builder().enable(STRICT_DUPLICATE_DETECTION).build().readTree(text))
        .isEqualTo(document);
  }

  @AfterAll
  static void stop() {
    rig.close();
  }

  @Test
  void listsExactlyTheEndpoints() {
    assertThat(document.get("paths").valueStream().mapToInt(JsonNode::size).sum())
        .isEqualTo(Endpoint.values().length + 4);
    for (Endpoint endpoint : Endpoint.values()) {
      JsonNode operation = operation(endpoint);
      assertThat(operation.at("/tags/0").asString())
          .isEqualTo(endpoint.isForOperators() ? "operator" : "client");
      assertThat(
              operation
                  .get("parameters")
                  .valueStream()
                  .map(one ->
                      one.has("$ref") ? document.at(one.get("$ref").asString().substring(1)) : one)
                  .filter(parameter -> parameter.path("in").asString("").equals("query"))
                  .map(parameter -> parameter.get("name").asString()))
          .containsExactlyElementsOf(endpoint.parameters());
    }
  }

  @Test
  void listsExactlyTheFieldsAndConstants() {
    Map<String, Class<?>> types =
        new HashMap<>(
            Map.of(
                "Error",
                ApiError.class,
                "OutcomePage",
                Outcome.Page.class,
                "AccountBalances",
                BalancePage.Account.class));
    Stream.of(
            InstructionRequest.class,
            InstructionRequest.Share.class,
            Waiting.class,
            BusinessDay.class,
            BusinessDays.class,
            CashTolerance.class,
            ListedInstrument.class,
            SettlementFail.class,
            Approval.class,
            FourEyes.class,
            RecordedAction.class,
            Allegement.class,
            NearMiss.class,
            NearMiss.Difference.class,
            Counterparty.class,
            CounterpartyCard.class,
            Waiting.Shortfall.class,
            Timeline.class,
            InstructionPage.class,
            LockPage.class,
            LockPage.Lock.class,
            CredentialRequest.class,
            IssuedCredential.class,
            WhoAmI.class,
            MoveRequest.class,
            SupplyRequest.class,
            Receipt.class,
            InstructionState.class,
            Outcome.class,
            BalancePage.class,
            BalancePage.Holding.class,
            BalancePage.Positions.class,
            Condition.class,
            Condition.LinkCondition.class,
            Condition.Gap.class,
            PauseSettings.class,
            PartialSettings.class,
            Parts.class,
            LedgerStatus.class,
            LedgerStatus.Work.class)
        .forEach(type -> types.put(type.getSimpleName(), type));
    JsonNode schemas = document.at("/components/schemas");
    types.forEach((name, type) ->
        assertThat(schemas.get(name).get("properties").propertyNames())
            .as(name)
            .containsExactlyElementsOf(
                Arrays.stream(type.getRecordComponents())
                    .map(RecordComponent::getName)
                    .map(field -> field.replaceAll("([A-Z])", "_$1").toLowerCase(Locale.ROOT))
                    .toList()));
    assertThat(schemas.at("/Error/properties/code/x-extensible-enum"))
        .isEqualTo(Json.MAPPER.valueToTree(EnumSet.complementOf(EnumSet.of(ErrorCode.OTHER))));
    assertThat(schemas.at("/InstructionStatus/x-extensible-enum"))
        .isEqualTo(Json.MAPPER.valueToTree(InstructionStatus.values()));
    assertThat(schemas.at("/LedgerStatus/properties/role/x-extensible-enum"))
        .isEqualTo(Json.MAPPER.valueToTree(LedgerStatus.Phase.values()));
  }

  /** Its failure prints the line that the document needs. */
  @ParameterizedTest
  @EnumSource
  void anInstructionsFieldFollowsFromItsDescription(InstructionField field) {
    String text =
        "\"type\": \"%s\", \"description\": " + Json.MAPPER.writeValueAsString(field.description());
    String shared = "\"$ref\": \"#/components/schemas/%s\"";
    String schema =
        switch (field.form()) {
          case REFERENCE -> shared.formatted("Reference");
          case DECIMAL -> shared.formatted("Decimal");
          case ACCOUNT -> shared.formatted("Account");
          case NUMBER -> text.formatted("integer") + ", \"minimum\": 0";
          case ISIN, CODE, DATE, TICKET, ID -> text.formatted("string");
          case SIDE -> text.formatted("string") + ", \"enum\": [\"deliver\", \"receive\"]";
          case TIME -> text.formatted("string") + ", \"format\": \"date-time\"";
          case NAME -> text.formatted("string") + ", \"maxLength\": " + PartyName.MAX_LENGTH;
          case FLAG -> text.formatted("boolean");
          case STEPS ->
              text.formatted("integer") + ", \"minimum\": 0, \"maximum\": " + Scope.MAX_STEPS;
          case PRIORITY ->
              text.formatted("integer")
                  + ", \"minimum\": 0, \"default\": 0, \"maximum\": "
                  + Order.Settle.MAX_PRIORITY;
          case ALLOCATIONS ->
              text.formatted("array")
                  + ", \"items\": {%s}, \"maxItems\": %d"
                      .formatted(shared.formatted("Share"), Split.MAX_ALLOCATIONS);
        };
    assertThat(document.at("/components/schemas/InstructionRequest/properties/" + field.title()))
        .as("\"%s\": {%s}", field.title(), schema)
        .isEqualTo(Json.MAPPER.readTree("{" + schema + "}"));
  }

  @Test
  void describesRealRequestsAndReplies() throws Exception {
    Asset shares = Asset.of(ApiRig.ISIN);
    InstructionRequest block =
        InstructionRequest.receive("block", Instant.now().plusSeconds(600))
            .block(shares, Map.of("f/a", 1L, "f/b", 2L))
            .priority(3)
            .build();
    write(Endpoint.OPEN, Endpoint.OPEN_BATCH, new OpenAccount("f/a"), new OpenAccount("f/b"));
    write(
        Endpoint.ISSUE,
        Endpoint.ISSUE_BATCH,
        SupplyRequest.of("i", "f/a", shares, 9),
        SupplyRequest.of("i", "f/a", shares, 8));
    write(
        Endpoint.MOVE,
        Endpoint.MOVE_BATCH,
        MoveRequest.of("m", "f/a", "f/b", shares, 2),
        MoveRequest.of("n", "f/a", "x", shares, 2));
    write(
        Endpoint.REDEEM,
        Endpoint.REDEEM_BATCH,
        SupplyRequest.of("r", "f/a", shares, 1),
        SupplyRequest.of("s", "f/a", shares, 1));
    write(Endpoint.INSTRUCT, Endpoint.INSTRUCT_BATCH, block, block);
    for (String reference : List.of("i", "m", "r", "block")) {
      call(Endpoint.LOOK_UP, "instructions/" + reference, null);
    }
    call(Endpoint.HOLD, "instructions/block/hold?hold_revision=0", null);
    call(
        Endpoint.PRIORITISE,
        "instructions/block/priority?priority_revision=0",
        new PriorityChange(1));
    call(Endpoint.RELEASE, "instructions/block/release?hold_revision=1", null);
    call(
        Endpoint.ISSUE_CREDENTIAL,
        "credentials",
        new CredentialRequest("f", null, CredentialRole.READER, "f", null));
    call(
        Endpoint.REVOKE_CREDENTIAL,
        "credentials/revoke",
        new CredentialRequest.Revocation("f", null));
    for (Endpoint endpoint :
        List.of(
            Endpoint.OPEN_INSTRUCTIONS, Endpoint.LOCKS, Endpoint.WHO_AM_I, Endpoint.CREDENTIALS)) {
      call(endpoint, endpoint.path(), null);
    }
    call(Endpoint.CANCEL, "instructions/block/cancel", null);
    call(Endpoint.BALANCES, "balances?levels=5", null);
    call(Endpoint.BALANCES, "balances?levels=5&limit=1&consistency=as_it_stands", null);
    call(Endpoint.BALANCE_TREE, "balances/tree?open=f,f:f/a", null);
    call(Endpoint.SENDERS, "instructions/block/senders", null);
    call(Endpoint.NEIGHBOURS, "neighbours", null);
    call(Endpoint.DRAIN, "drain?drain_revision=0", null);
    call(Endpoint.CONDITION, "condition", null);
    call(Endpoint.CONDITION, "condition?consistency=fresh", null);
    call(Endpoint.RESUME, "resume?drain_revision=1", new Procedure.Resume(null, true));
    call(
        Endpoint.SET_PAUSE,
        "pause?pause_revision=0",
        new PauseSettings.Setting("f", PauseSettings.Policy.MINUTE));
    call(Endpoint.PAUSE, "pause?account=f/a", null);
    call(
        Endpoint.SET_PARTIALS,
        "partials?partials_revision=0",
        new PartialSettings.Setting("f", true));
    call(Endpoint.PARTIALS, "partials?account=f/a", null);
    call(Endpoint.PREPARE_RAISE, "limits/prepare", new Procedure.RaiseLimit("accounts", 3_000_000));
    call(Endpoint.RAISE_LIMIT, "limits/raise", new Procedure.RaiseLimit("accounts", 3_000_000));
    call(Endpoint.HAND_OVER, "hand-over", new Procedure.HandOver(0));
    call(Endpoint.UPGRADE, "upgrade", null);
    call(Endpoint.SWITCH, "upgrade/switch", new UpgradeState.Switch(StagedRelease.NEXT));
    call(Endpoint.UNSTAGE, "upgrade/cancel", null);
    call(Endpoint.STATUS, "status?hash=true", null);
    call(Endpoint.REQUIRE_TOTALS, "totals/require?totals_revision=0", null);
    call(Endpoint.WAIVE_TOTALS, "totals/waive?totals_revision=1", null);
    call(Endpoint.CLEAR_ALARMS, "alarms/clear?alarm_revision=0", null);
    for (Endpoint endpoint :
        List.of(Endpoint.EVENTS, Endpoint.HEALTH, Endpoint.VOUCH, Endpoint.VOUCH_FOR_CLOCKS)) {
      call(endpoint, endpoint.path(), null);
    }
    call(Endpoint.INTRODUCTION, "introduction", null);
    call(Endpoint.PROCESS, "metrics/process", null);
    for (Endpoint endpoint :
        List.of(
            Endpoint.ALLEGEMENTS,
            Endpoint.COUNTERPARTIES,
            Endpoint.OWN_CARD,
            Endpoint.APPROVALS,
            Endpoint.APPROVAL_RULE,
            Endpoint.CALENDAR,
            Endpoint.TOLERANCES,
            Endpoint.INSTRUMENTS,
            Endpoint.FAILS,
            Endpoint.ACTIONS)) {
      call(endpoint, endpoint.path(), null);
    }
    call(Endpoint.PEERS, "peers", null);
    call(Endpoint.PUBLISH_CARD, "card", Card.blank("test"));
    call(Endpoint.ADMIT, "children", LoneOperator.requestOf("newcomer"));
    JsonNode error = document.at("/components/responses/Error");
    assertThat(faults(error, rig.send(null, "GET", "status", "").body())).isEmpty();
    assertThat(faults(error, "{\"error\":{\"code\":\"new\"}}")).isNotEmpty();
  }

  @Test
  void everyBodyHasASchemaAndEveryReplyMayGainFields() {
    for (JsonNode content : document.get("paths").findValues("content")) {
      assertThat(content.valueStream()).allMatch(type -> type.has("schema"));
    }
    Set<JsonNode> reached = new HashSet<>();
    document.findValues("responses").forEach(replies -> reach(replies, reached));

    assertThat(reached)
        .filteredOn(node -> node.has("properties"))
        .hasSizeGreaterThan(30)
        .allMatch(object -> object.path("additionalProperties").equals(BooleanNode.TRUE));
  }

  /** A generated client fails on a value that an enum does not list. */
  @Test
  void aReplyHasAClosedEnumOnlyWhereNoValueCanBeAdded() {
    Set<JsonNode> reached = new HashSet<>();
    document.findValues("responses").forEach(replies -> reach(replies, reached));

    assertThat(reached.stream().filter(node -> node.has("enum")).map(n -> n.get("enum").toString()))
        .containsOnly(
            "[1]",
            "[\"deliver\",\"receive\"]",
            "[\"securities\",\"cash\"]",
            "[\"fresh\",\"as_it_stands\"]");
  }

  private static void reach(JsonNode node, Set<JsonNode> reached) {
    if (reached.add(node)) {
      node.values().forEach(inner -> reach(inner, reached));
      if (node.has("$ref")) {
        reach(document.at(node.get("$ref").asString().substring(1)), reached);
      }
    }
  }

  private static void close(JsonNode node) {
    if (node.path("additionalProperties").equals(BooleanNode.TRUE)) {
      node.asObject().put("additionalProperties", false);
    }
    if (node.has("x-extensible-enum")) {
      node.asObject().set("enum", node.get("x-extensible-enum"));
    }
    node.values().forEach(OpenApiTest::close);
  }

  private static void write(Endpoint single, Endpoint batch, Object first, Object second)
      throws Exception {
    call(single, single.path(), first);
    call(batch, batch.path(), new Batch<>(List.of(first, second)));
  }

  private static void call(Endpoint endpoint, String path, Object request) throws Exception {
    String body = request == null ? "" : Json.MAPPER.writeValueAsString(request);
    HttpResponse<String> response = rig.send(ApiRig.OPERATOR, endpoint.method(), path, body);
    assertThat(response.statusCode()).as(response.body()).isIn(200, 201);
    assertThat(
            faults(operation(endpoint).at("/responses/" + response.statusCode()), response.body()))
        .isEmpty();
    if (request != null) {
      assertThat(faults(operation(endpoint).get("requestBody"), body)).isEmpty();
    }
  }

  private static JsonNode operation(Endpoint endpoint) {
    return document
        .get("paths")
        .required(PREFIX + endpoint.path())
        .required(endpoint.method().toLowerCase(Locale.ROOT));
  }

  private static List<?> faults(JsonNode message, String json) {
    JsonNode schema =
        message
            .requiredAt("/content/application~1json/schema")
            .deepCopy()
            .asObject()
            .set("components", document.get("components").deepCopy());
    // Clients must allow for later fields, but today's server may send none that is not described.
    close(schema);
    return SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12)
        .getSchema(schema)
        .validate(json, InputFormat.JSON);
  }
}

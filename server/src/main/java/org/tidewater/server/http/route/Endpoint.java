package org.tidewater.server.http.route;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.tidewater.api.json.Wire;
import org.tidewater.ledger.command.Rights;
import org.tidewater.server.http.connection.RequestOrder;

/** What can be asked of a ledger, under {@code /v1/ledgers/{ledger}/}. */
public enum Endpoint {
  OPEN("POST", "accounts"),
  OPEN_BATCH("POST", "accounts/batch"),
  INSTRUCT("POST", "instructions"),
  INSTRUCT_BATCH("POST", "instructions/batch"),
  CLAIM("POST", "claims"),
  CLAIM_BATCH("POST", "claims/batch"),
  CLAIM_FILE("POST", "claims/files"),
  LOOK_UP("GET", "instructions/{reference}"),
  SENDERS("GET", "instructions/{reference}/senders"),
  CANCEL("POST", "instructions/{reference}/cancel"),
  HOLD("POST", "instructions/{reference}/hold"),
  RELEASE("POST", "instructions/{reference}/release"),
  PRIORITISE("POST", "instructions/{reference}/priority"),
  OPEN_INSTRUCTIONS("GET", "instructions"),
  LOCKS("GET", "locks"),
  WHO_AM_I("GET", "whoami"),
  CREDENTIALS("GET", "credentials"),
  ISSUE_CREDENTIAL("POST", "credentials"),
  REVOKE_CREDENTIAL("POST", "credentials/revoke"),
  ALLEGEMENTS("GET", "allegements"),
  COUNTERPARTIES("GET", "counterparties"),
  OWN_CARD("GET", "counterparties/card"),
  ADD_CARD("POST", "counterparties"),
  ADD_CARDS("POST", "counterparties/batch"),
  REVOKE_CARDS("POST", "counterparties/revoke"),
  ROTATE_CARD("POST", "counterparties/rotate"),
  RETIRE_CARDS("POST", "counterparties/retire"),
  APPROVALS("GET", "approvals"),
  DECIDE("POST", "approvals"),
  DECIDE_BATCH("POST", "approvals/batch"),
  APPROVAL_RULE("GET", "approvals/rule"),
  SET_APPROVAL_RULE("POST", "approvals/rule"),
  ACTIONS("GET", "actions"),
  FAILS("GET", "fails"),
  CALENDAR("GET", "calendar"),
  PUBLISH_CALENDAR("POST", "calendar"),
  TOLERANCES("GET", "tolerances"),
  PUBLISH_TOLERANCES("POST", "tolerances"),
  INSTRUMENTS("GET", "instruments"),
  LIST_INSTRUMENTS("POST", "instruments"),
  CORPORATE_ACTIONS("GET", "corporate-actions"),
  ENTITLEMENTS("GET", "corporate-actions/entitlements"),
  MARKET_CLAIMS("GET", "corporate-actions/claims"),
  ANNOUNCE_ACTION("POST", "corporate-actions"),
  WITHDRAW_ACTION("POST", "corporate-actions/withdraw"),
  PAY_ACTION("POST", "corporate-actions/pay"),
  CORRECT_POSITION("POST", "corporate-actions/correct"),
  CONFIRM_POSITIONS("POST", "corporate-actions/confirm"),
  UPLOAD("POST", "files"),
  MESSAGES("POST", "messages"),
  ALLEGEMENT_NOTIFICATIONS("GET", "allegements/notifications"),
  ADVICE("GET", "instructions/{reference}/advice"),
  CONFIRMATION("GET", "instructions/{reference}/confirmation"),
  ADVICES("GET", "advices"),
  HOLDINGS("GET", "holdings"),
  PENDING("GET", "pending"),
  ALIAS("GET", "alias"),
  MOVE("POST", "moves"),
  MOVE_BATCH("POST", "moves/batch"),
  ISSUE("POST", "issues"),
  ISSUE_BATCH("POST", "issues/batch"),
  REDEEM("POST", "redemptions"),
  REDEEM_BATCH("POST", "redemptions/batch"),
  EVENTS("GET", "events"),
  EVENT_STREAM("GET", "events/stream"),
  CHANGES("GET", "changes"),
  CHANGE_STREAM("GET", "changes/stream"),
  START_CHANGES("POST", "changes/start"),
  STOP_CHANGES("POST", "changes/stop"),
  BALANCES("GET", "balances"),
  BALANCE_TREE("GET", "balances/tree"),
  STATEMENT("GET", "statement"),
  FINISHED("GET", "finished"),
  AUDIT("GET", "audit"),
  STATUS("GET", "status"),
  NEIGHBOURS("GET", "neighbours"),
  HEALTH("GET", "health"),
  LEADER("GET", "leader"),
  METRICS("GET", "metrics"),
  PROCESS("GET", "metrics/process"),
  CONDITION("GET", "condition"),
  BACKUP("GET", "backup"),
  HAND_OVER("POST", "hand-over"),
  UPGRADE("GET", "upgrade"),
  SWITCH("POST", "upgrade/switch"),
  UNSTAGE("POST", "upgrade/cancel"),
  SUSPEND("POST", "suspend"),
  CLOSE_CHILD("POST", "children/close"),
  DRAIN("POST", "drain"),
  RESUME("POST", "resume"),
  INTRODUCTION("GET", "introduction"),
  ADMIT("POST", "children"),
  PUBLISH_CARD("POST", "card"),
  PEERS("GET", "peers"),
  RAISE_LIMIT("POST", "limits/raise"),
  PREPARE_RAISE("POST", "limits/prepare"),
  PAUSE("GET", "pause"),
  SET_PAUSE("POST", "pause"),
  PARTIALS("GET", "partials"),
  SET_PARTIALS("POST", "partials"),
  CLEAR_ALARMS("POST", "alarms/clear"),
  REQUIRE_TOTALS("POST", "totals/require"),
  WAIVE_TOTALS("POST", "totals/waive"),
  EXCUSE("POST", "excuse"),
  ACCEPT_LOSS("POST", "loss/accept"),
  COUNT_FUNDS("POST", "loss/funds"),
  REBUILD("POST", "rebuild"),
  SUSPENSE("GET", "suspense"),
  ALLOCATE("POST", "suspense/allocate"),
  DECIDE_HELD("POST", "suspense/decide"),
  VOUCH("POST", "vouch"),
  VOUCH_FOR_CLOCKS("POST", "clocks/vouch");

  private static final Map<String, List<Endpoint>> BY_PATH =
      Stream.of(values()).collect(Collectors.groupingBy(Endpoint::path));
  private static final String BY_REFERENCE = "instructions/";

  private final String method;
  private final String path;

  Endpoint(String method, String path) {
    this.method = method;
    this.path = path;
  }

  /** Every endpoint at a path. There can be two, because "batch" is also a fair reference. */
  static List<Endpoint> at(String path) {
    String reference = referenceIn(path);
    String template =
        reference.isEmpty()
            ? path
            : BY_REFERENCE
                + "{reference}"
                + path.substring(BY_REFERENCE.length() + reference.length());
    List<Endpoint> found = new ArrayList<>(BY_PATH.getOrDefault(path, List.of()));
    if (!template.equals(path)) {
      found.addAll(BY_PATH.getOrDefault(template, List.of()));
    }
    return found;
  }

  /** Still percent-encoded; empty if the path has none. */
  static String referenceIn(String path) {
    if (!path.startsWith(BY_REFERENCE)) {
      return "";
    }
    int end = path.indexOf('/', BY_REFERENCE.length());
    return path.substring(BY_REFERENCE.length(), end < 0 ? path.length() : end);
  }

  public String method() {
    return method;
  }

  public String path() {
    return path;
  }

  /** The least that a caller needs. */
  Rights rights() {
    if (isForOperators()) {
      return Rights.OPERATOR;
    }
    return method.equals("GET") ? Rights.READER : Rights.TRADER;
  }

  /** Whether a monitor may call it too: it shows no account and changes nothing. */
  boolean isForMonitors() {
    return this == METRICS || this == PROCESS || this == STATUS || this == HEALTH;
  }

  public boolean isForOperators() {
    return switch (this) {
      case INTRODUCTION, ADMIT, CLOSE_CHILD, PUBLISH_CARD, PEERS -> true;
      case PROCESS, AUDIT, RAISE_LIMIT, PREPARE_RAISE -> true;
      case CREDENTIALS, ISSUE_CREDENTIAL, REVOKE_CREDENTIAL -> true;
      case CONDITION, BACKUP, HAND_OVER, SUSPEND, DRAIN, RESUME, EXCUSE -> true;
      case ISSUE, ISSUE_BATCH, REDEEM, REDEEM_BATCH, METRICS, CLEAR_ALARMS -> true;
      case REQUIRE_TOTALS, WAIVE_TOTALS -> true;
      case VOUCH, VOUCH_FOR_CLOCKS, ACCEPT_LOSS, COUNT_FUNDS -> true;
      case PUBLISH_CALENDAR, PUBLISH_TOLERANCES, LIST_INSTRUMENTS -> true;
      case PAUSE, SET_PAUSE, PARTIALS, SET_PARTIALS, SET_APPROVAL_RULE -> true;
      case REBUILD, SUSPENSE, ALLOCATE, DECIDE_HELD -> true;
      case ADD_CARD, ADD_CARDS, REVOKE_CARDS, ROTATE_CARD, RETIRE_CARDS -> true;
      case UPGRADE, SWITCH, UNSTAGE -> true;
      case ANNOUNCE_ACTION, WITHDRAW_ACTION, PAY_ACTION -> true;
      case CORRECT_POSITION, CONFIRM_POSITIONS -> true;
      default -> false;
    };
  }

  /**
   * Only a write that goes straight to the log, whole, may run beside others. One that first waits
   * would be overtaken, and one that first looks at the books would miss those ahead of it.
   */
  public RequestOrder.Kind kind() {
    return switch (this) {
      case OPEN, INSTRUCT, CLAIM, MOVE, ISSUE, REDEEM -> RequestOrder.Kind.WRITE;
      case OPEN_BATCH, INSTRUCT_BATCH, CLAIM_BATCH, MOVE_BATCH, ISSUE_BATCH, REDEEM_BATCH ->
          RequestOrder.Kind.WRITE;
      case CANCEL, HOLD, RELEASE, PRIORITISE -> RequestOrder.Kind.WRITE;
      case REVOKE_CREDENTIAL, SUSPEND, DRAIN, RESUME, CLEAR_ALARMS, SET_PAUSE, SET_PARTIALS ->
          RequestOrder.Kind.WRITE;
      default -> method.equals("GET") ? RequestOrder.Kind.READ : RequestOrder.Kind.ALONE;
    };
  }

  /** Whether it is a POST whose path and query say everything. */
  public boolean takesNoFields() {
    return switch (this) {
      case UNSTAGE, START_CHANGES, STOP_CHANGES -> true;
      case REQUIRE_TOTALS, WAIVE_TOTALS -> true;
      case REBUILD -> true;
      case CANCEL, HOLD, RELEASE, DRAIN, CLEAR_ALARMS, VOUCH, VOUCH_FOR_CLOCKS, ACCEPT_LOSS -> true;
      default -> false;
    };
  }

  /** Whether a short request can bring a long reply. */
  public boolean isBulky() {
    return this == OPEN_INSTRUCTIONS
        || this == ALLEGEMENTS
        || this == ALLEGEMENT_NOTIFICATIONS
        || this == COUNTERPARTIES
        || this == APPROVALS
        || this == INSTRUMENTS
        || this == CORPORATE_ACTIONS
        || this == ENTITLEMENTS
        || this == MARKET_CLAIMS
        || this == LOCKS
        || this == CREDENTIALS
        || this == SUSPENSE
        || this == CONDITION
        || this == ADVICES
        || this == HOLDINGS
        || this == PENDING
        || this == BALANCES
        || this == BALANCE_TREE
        || this == SENDERS
        || this == NEIGHBOURS
        || this == EVENTS
        || this == CHANGES
        || this == METRICS;
  }

  public List<String> parameters() {
    return switch (this) {
      case INSTRUCT -> List.of(Wire.AFTER_REFUSAL, "priority_revision", "seen_reallocation");
      case INSTRUCT_BATCH -> List.of(Wire.AFTER_REFUSAL);
      case CLAIM, CLAIM_BATCH -> List.of(Wire.CERTAIN, Wire.AFTER_REFUSAL);
      case CLAIM_FILE ->
          Stream.concat(Stream.of(Wire.CERTAIN), UPLOAD.parameters().stream()).toList();
      case ADD_CARD, ADD_CARDS, REVOKE_CARDS, ROTATE_CARD, RETIRE_CARDS ->
          List.of(Wire.AFTER_REFUSAL);
      case MOVE_BATCH, ISSUE_BATCH, REDEEM_BATCH -> List.of(Wire.AFTER);
      case LOOK_UP, ADVICE -> List.of("client", "consistency");
      case CANCEL, CONFIRMATION -> List.of("client");
      case PRIORITISE -> List.of("client", "priority_revision");
      case SUSPEND, CLOSE_CHILD -> List.of("suspension_revision");
      case DRAIN -> List.of("drain_revision");
      case RESUME -> List.of("suspension_revision", "drain_revision");
      case CLEAR_ALARMS -> List.of("alarm_revision");
      case PAUSE, PARTIALS -> List.of("account");
      case SUSPENSE -> List.of("cursor");
      case SET_PAUSE -> List.of("pause_revision");
      case SET_PARTIALS -> List.of("partials_revision");
      case REQUIRE_TOTALS, WAIVE_TOTALS -> List.of("totals_revision");
      case HOLD, RELEASE -> List.of("client", "hold_revision");
      case OPEN_INSTRUCTIONS ->
          List.of(
              "status",
              "account",
              "asset",
              "side",
              "matching",
              "client",
              "cursor",
              "limit",
              "all",
              "consistency");
      case LOCKS -> List.of("account", "asset", "tree", "cursor", "limit", "all", "consistency");
      case ALLEGEMENTS, ALLEGEMENT_NOTIFICATIONS -> List.of("id", "cursor", "limit");
      case OWN_CARD -> List.of("name", "aliases");
      case FAILS -> List.of("from", "to", "format");
      case PUBLISH_CALENDAR, PUBLISH_TOLERANCES -> List.of("edition");
      case INSTRUMENTS -> List.of("isin", "cursor", "limit");
      case CORPORATE_ACTIONS, MARKET_CLAIMS -> List.of("id", "cursor", "limit", "consistency");
      case ENTITLEMENTS -> List.of("id", "account", "cursor", "limit", "consistency");
      case ANNOUNCE_ACTION, WITHDRAW_ACTION, PAY_ACTION -> List.of(Wire.AFTER_REFUSAL);
      case CORRECT_POSITION, CONFIRM_POSITIONS -> List.of(Wire.AFTER_REFUSAL, "action_revision");
      case APPROVALS -> List.of("cursor");
      case SET_APPROVAL_RULE -> List.of("rule_revision");
      case ACTIONS -> List.of("from", "to", "actor", "client", "subject", "format");
      case EVENTS -> List.of("after", "limit", "client");
      case EVENT_STREAM -> List.of("after", "client", "rows");
      case CHANGES -> List.of("after", "limit", "client", "iso");
      case CHANGE_STREAM -> List.of("after", "client", "iso");
      case START_CHANGES -> List.of(Wire.AFTER_REFUSAL);
      case STOP_CHANGES -> List.of("changes_revision");
      case BALANCE_TREE -> List.of("account", "asset", "open", "cursor", "limit", "consistency");
      case BALANCES ->
          List.of("account", "asset", "tree", "levels", "cursor", "limit", "all", "consistency");
      case UPLOAD ->
          List.of(
              "dry_run",
              "format",
              "decimal_mark",
              "date_order",
              "zone",
              "count",
              "control_total",
              "quantity_total",
              "ignore_elements",
              "ignore_columns",
              "by_name",
              Wire.AFTER_REFUSAL);

      case ADVICES -> List.of("after", "limit", "client", "consistency");
      case HOLDINGS -> List.of("account");
      case ALIAS -> List.of("account");
      case FINISHED -> List.of("account", "from", "to", "consistency");
      case PENDING -> List.of("account", "consistency");
      case STATEMENT -> List.of("account", "asset", "from", "to", "format", "day", "consistency");
      case MESSAGES -> List.of("consistency", "by_name", "ignore_elements", Wire.AFTER_REFUSAL);
      case AUDIT, CONDITION -> List.of("consistency");
      case BACKUP -> List.of("since");
      case STATUS -> List.of("hash");
      case LEADER -> List.of("after_term");
      default -> List.of();
    };
  }
}

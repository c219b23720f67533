package org.tidewater.api.json;

/** The limits and headers on which client and server agree. */
public final class Wire {
  public static final int MAX_BODY_BYTES = 1 << 20;
  public static final int MAX_BATCH_ITEMS = 1_000;
  public static final int MAX_TEXT_LENGTH = 4_096;
  public static final int MAX_PAGE_SIZE = 10_000;
  public static final int DEFAULT_PAGE_SIZE = 1_000;

  /** What {@code Retry-After} says, and how long to wait after an overloaded item. */
  public static final int RETRY_AFTER_SECONDS = 1;

  /** How often a replica that has a leader shows a waiting client that it is alive. */
  public static final long HEARTBEAT_MILLIS = 400;

  public static final String LEDGERS_PATH = "/v1/ledgers/";

  /**
   * In a request: asks for heartbeats, as {@code 102 Processing}, until the reply. It counts only
   * if {@code Connection} names it, which no proxy passes on: many take a 102 for the reply.
   */
  public static final String HEARTBEAT_HEADER = "tidewater-heartbeat";

  /** In a request: the epoch of the sender's profile. Without it, that is 0. */
  public static final String EPOCH_HEADER = "tidewater-epoch";

  /** In a follower's reply: its own place among the ledger's replicas. */
  public static final String REPLICA_HEADER = "tidewater-replica";

  /** The operator's card. It needs no token, since it says who may be sent one. */
  public static final String CARD_PATH = "/v1/card";

  /** The number of that card's latest edition, if it has one. */
  public static final String EDITION_HEADER = "tidewater-edition";

  /** In a follower's reply: the leader's place. */
  public static final String LEADER_HEADER = "tidewater-leader";

  /** The longest that a replica holds back its answer while it knows of no later leader. */
  public static final int LEADER_WAIT_SECONDS = 20;

  public static final String LAST_EVENT_HEADER = "last-event-id";

  /** How long a replica goes on sending the rows of a file that met overload or a failover. */
  public static final int FILE_RETRY_SECONDS = 20;

  /**
   * In the reply to whoami, and then in each copy of a file that follows an unanswered one. By it a
   * replica tells the rows of that upload from those that were sent before.
   */
  public static final String BEGAN_HEADER = "tidewater-began";

  /** In the answer to a file, whatever its format: how many instructions the ledger holds. */
  public static final String ACCEPTED_HEADER = "tidewater-accepted";

  /** Likewise, how many of those had ended without settling before the file came. */
  public static final String ENDED_HEADER = "tidewater-ended";

  /** Likewise, how many it did not take. */
  public static final String REFUSED_HEADER = "tidewater-refused";

  /** Likewise, how many may or may not take effect. */
  public static final String IN_DOUBT_HEADER = "tidewater-in-doubt";

  /** Likewise, how many of those that it did not take were only put off. */
  public static final String PUT_OFF_HEADER = "tidewater-put-off";

  /** Likewise, how many of those that it did not take were claims that found nothing. */
  public static final String NOT_FOUND_HEADER = "tidewater-not-found";

  /** How many faults a file has, if it was refused whole and is answered in ISO 20022. */
  public static final String PROBLEMS_HEADER = "tidewater-problems";

  /** With new instructions: {@link WhoAmI#lastRefusal}, as read before they were first sent. */
  public static final String AFTER_REFUSAL = "after_refusal";

  /** With claims: that no other instruction can have settled under the ticket or the common id. */
  public static final String CERTAIN = "certain";

  /** With a batch of moves, issues or redemptions: the reference that they wait for. */
  public static final String AFTER = "after";

  /** With a page of advices: what to send as {@code after} for the next. */
  public static final String NEXT_HEADER = "tidewater-next";

  /** Likewise, the newest event. A page that ends there is the last for now. */
  public static final String NEWEST_HEADER = "tidewater-newest";

  /** Marks the reply to a read that was asked for as it stands. XML and exports have no other. */
  public static final String CONSISTENCY_HEADER = "tidewater-consistency";

  /** Of a batch of instructions that is sent as rows, and of its reply. */
  public static final String ROWS_TYPE = "text/tab-separated-values";

  private Wire() {}

  public static ApiException tooManyItems() {
    return new ApiException(
        ErrorCode.REQUEST_TOO_LARGE, "items", "a batch has at most " + MAX_BATCH_ITEMS + " items");
  }
}

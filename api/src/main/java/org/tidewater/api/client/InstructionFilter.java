package org.tidewater.api.client;

import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.Matching;

/**
 * Which open instructions to list. Whatever is null or empty lets all through.
 *
 * @param account at or above one of the instruction's accounts
 */
public record InstructionFilter(
    Set<InstructionStatus> statuses,
    @Nullable String account,
    @Nullable String asset,
    InstructionRequest.@Nullable Side side,
    @Nullable String client,
    @Nullable Matching matching) {
  public static final InstructionFilter ALL =
      new InstructionFilter(Set.of(), null, null, null, null);

  public InstructionFilter(
      Set<InstructionStatus> statuses,
      @Nullable String account,
      @Nullable String asset,
      InstructionRequest.@Nullable Side side,
      @Nullable String client) {
    this(statuses, account, asset, side, client, null);
  }

  public InstructionFilter only(@Nullable Matching wanted) {
    return new InstructionFilter(statuses, account, asset, side, client, wanted);
  }

  Query query() {
    String names = statuses.stream().sorted().map(Json::name).collect(Collectors.joining(","));
    return new Query("instructions")
        .with("status", names.isEmpty() ? null : names)
        .with("account", account)
        .with("asset", asset)
        .with("side", side)
        .with("client", client)
        .with("matching", matching);
  }
}

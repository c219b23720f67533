package org.tidewater.server.http.caller;

import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.Json;
import org.tidewater.protocol.value.LedgerName;

/** Counts the requests, and items of batches, that a replica refuses. Used on its loop. */
public final class RefusalCounts {
  private static final String METRIC = "tidewater_refused_requests_total";

  /** A rate misses a series' first rise, so the one that matters most starts at 0. */
  private final Map<ErrorCode, Long> counts = new EnumMap<>(Map.of(ErrorCode.OVERLOADED, 0L));

  public void count(@Nullable ApiError error) {
    if (error != null) {
      counts.merge(error.code(), 1L, Long::sum);
    }
  }

  /** In Prometheus's text format. */
  public String scrape(LedgerName ledger) {
    StringBuilder text = new StringBuilder("# TYPE " + METRIC + " counter\n");
    counts.forEach((code, count) ->
        text.append(
            "%s{code=\"%s\",ledger=\"%s\"} %s\n"
                .formatted(METRIC, Json.name(code), ledger, count)));
    return text.toString();
  }
}

package org.tidewater.server.http.route;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.Done;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.server.config.Heap;
import org.tidewater.server.http.connection.Reply;
import org.tidewater.server.memory.MemoryBudget;

/**
 * Liveness and readiness, for supervisors and load balancers. They need no token, and name nothing.
 */
public final class HealthChecks {
  static final String LIVE_PATH = "/v1/live";
  static final String READY_PATH = "/v1/ready";

  private static final ApiError NOT_READY =
      ApiError.of(ErrorCode.UNAVAILABLE, null, "a replica at this address cannot serve");

  private static volatile boolean warming;

  private HealthChecks() {}

  public static void setWarming(boolean now) {
    warming = now;
  }

  public static boolean isCheck(HttpRequest head) {
    return (head.method().equals(HttpMethod.GET) || head.method().equals(HttpMethod.OPTIONS))
        && (head.uri().equals(LIVE_PATH) || head.uri().equals(READY_PATH));
  }

  /** Any answer shows that the loop is turning, since it is the loop that answers. */
  public static void serve(HttpRequest head, Router router, Reply reply) {
    reply.headers().set(HttpHeaderNames.ALLOW, "GET, HEAD, OPTIONS");
    answer(
        head.uri().equals(LIVE_PATH)
                || (!warming && router.isReady() && whyHeapIsTooSmall() == null)
            ? null
            : NOT_READY,
        reply);
  }

  /** Null unless a raise that was asked elsewhere has outgrown it. */
  public static @Nullable ApiError whyHeapIsTooSmall() {
    long totalMib = MemoryBudget.OWN.limitsMib();
    return MemoryBudget.OWN.holds(totalMib)
        ? null
        : ApiError.of(ErrorCode.UNAVAILABLE, null, Heap.whyTooSmall(totalMib));
  }

  public static void answer(@Nullable ApiError trouble, Reply reply) {
    if (trouble == null) {
      reply.ok(new Done(true));
    } else {
      reply.fail(trouble);
    }
  }
}

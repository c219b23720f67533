package org.tidewater.replica.write;

import org.tidewater.replica.log.Requests;

/** Bounds waiting requests by count and by size. An empty backlog takes any one batch. */
final class RequestBacklog {
  private static final long MAX_BYTES = 16 << 20;

  /** More than a file's upload keeps waiting, however low the limit is set. */
  private static final int LONG_REQUESTS = 5_000;

  private final int maxRequests;
  private int count;
  private long bytes;

  RequestBacklog(int maxRequests) {
    this.maxRequests = maxRequests;
  }

  boolean tryAdd(Requests requests) {
    if (count > 0
        && (count + requests.count() > maxRequests || bytes + requests.bytes() > MAX_BYTES)) {
      return false;
    }
    count += requests.count();
    bytes += requests.bytes();
    return true;
  }

  void remove(Requests requests) {
    count -= requests.count();
    bytes -= requests.bytes();
  }

  boolean isLong() {
    return count > LONG_REQUESTS;
  }

  int count() {
    return count;
  }
}

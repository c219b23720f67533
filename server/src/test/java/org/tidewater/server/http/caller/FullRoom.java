package org.tidewater.server.http.caller;

/** The process's room for requests, as others' long answers would leave it. */
public final class FullRoom {
  private FullRoom() {}

  public static void during(Runnable test) {
    long bytes = 3 * RequestRoom.SHARED.capacity();
    RequestRoom.SHARED.add(bytes);
    try {
      test.run();
    } finally {
      RequestRoom.SHARED.add(-bytes);
    }
  }

  public static long heldBytes() {
    return RequestRoom.SHARED.heldBytes();
  }
}

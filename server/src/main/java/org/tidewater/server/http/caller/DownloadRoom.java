package org.tidewater.server.http.caller;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.ledger.command.ClientId;

/** Bounds one replica's downloads, each of which has a thread. It is used on the loop. */
public final class DownloadRoom {
  private static final int MOST = 8;
  private static final int MOST_OF_A_DESK = 2;

  /** Desks together cannot keep the operator from a backup or an export. */
  private static final int MOST_WITH_A_DESK = 6;

  private final List<ClientId> clients = new ArrayList<>();

  public void enter(Caller caller) {
    boolean full =
        caller.subtree().isWhole()
            ? clients.size() >= MOST
            : clients.size() >= MOST_WITH_A_DESK
                || Collections.frequency(clients, caller.client()) >= MOST_OF_A_DESK;
    if (full) {
      throw new ApiException(
          ErrorCode.OVERLOADED, null, "too many downloads are in progress here; try again shortly");
    }
    clients.add(caller.client());
  }

  public void leave(Caller caller) {
    clients.remove(caller.client());
  }
}

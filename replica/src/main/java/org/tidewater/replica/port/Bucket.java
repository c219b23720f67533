package org.tidewater.replica.port;

import java.io.IOException;

/** One ledger's objects in a store. Any thread may call it, and may wait for many seconds. */
public interface Bucket {
  void put(String name, byte[] bytes) throws IOException;

  /** Gives fewer bytes if the object ends sooner, and none if there is no such object. */
  byte[] get(String name, long offset, int length) throws IOException;
}

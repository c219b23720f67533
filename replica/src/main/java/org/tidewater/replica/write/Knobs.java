package org.tidewater.replica.write;

import java.nio.file.*;
import java.util.*;

public final class Knobs {
  private static volatile Map<String, Integer> values = Map.of();
  static {
    String file = System.getenv("TW_KNOBS");
    if (file != null) Thread.ofPlatform().daemon().start(() -> {
      while (true) try {
        Thread.sleep(200);
        Map<String, Integer> m = new HashMap<>();
        for (String w : Files.readString(Path.of(file)).strip().split("[ +]")) if (w.contains("=")) m.put(w.split("=")[0], Integer.parseInt(w.split("=")[1]));
        values = m;
      } catch (Exception e) {}
    });
  }
  public static int get(String key, int usual) { Integer v = values.get(key); return v == null ? usual : v; }
}

package org.tidewater.simulator.world;

import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.tidewater.replica.port.Bucket;

/** An object store that refuses, drops or damages some of what it is given. */
public final class SimulatedBucket implements Bucket {
  private final Dice dice;
  private final Map<String, byte[]> objects = new HashMap<>();

  public SimulatedBucket(Dice dice) {
    this.dice = dice;
  }

  @Override
  public void put(String name, byte[] bytes) throws IOException {
    byte[] kept = bytes.clone();
    switch (dice.nextInt(12)) {
      case 0 -> throw new IOException("it is out");
      case 1 -> kept = Arrays.copyOf(kept, dice.nextInt(kept.length));
      case 2 -> kept[dice.nextInt(kept.length)] ^= 1;
      default -> {}
    }
    objects.put(name, kept);
  }

  @Override
  public byte[] get(String name, long offset, int length) {
    byte[] all = objects.getOrDefault(name, new byte[0]);
    return Arrays.copyOfRange(
        all, (int) Math.min(offset, all.length), (int) Math.min(offset + length, all.length));
  }
}

package org.tidewater.simulator.world;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * One direction between two hosts. It has its own chance, so no other wire's traffic shows here.
 */
public final class OneWayWire {
  /** Of lost packets, so many tell the receiver that a sender which lives has hung up. */
  private static final int FALSE_HANG_UP_PERCENT = 5;

  /** A sender drops what would queue for longer, as when it gives a connection up. */
  private static final int LONGEST_QUEUE_MICROS = 10_000_000;

  private final Scheduler timeline;
  private final Dice dice;
  private final Consumer<byte[]> receiver;
  private final Runnable onHangUp;

  private final List<byte[]> held = new ArrayList<>();
  private Function<byte[], byte[]> tampering = Function.identity();
  private WireConditions weather = WireConditions.CLEAR;
  private int latencyMicros;
  private int jitterMicros;
  private int extraMicros;
  private long microsAKibibyte;
  private long queuedUntilMicros;
  private int cuts;
  private int clogs;
  private long lastArrivalMicros;

  OneWayWire(Scheduler timeline, Dice dice, Consumer<byte[]> receiver, Runnable onHangUp) {
    this.timeline = timeline;
    this.dice = dice;
    this.receiver = receiver;
    this.onHangUp = onHangUp;
    this.latencyMicros = dice.between(200, 3_000);
    this.jitterMicros = latencyMicros;
  }

  /** Loses every packet, those in flight too, until each cut has been mended. */
  public void cut() {
    cuts++;
  }

  public void mend() {
    cuts--;
  }

  /** Holds every packet, to be delivered however late when each clog has been freed. */
  public void clog() {
    clogs++;
  }

  public void free() {
    if (--clogs == 0) {
      held.forEach(packet -> inject(packet, timeline.micros()));
      held.clear();
    }
  }

  boolean isBlocked() {
    return cuts > 0 || clogs > 0;
  }

  public void setLatency(int leastMicros, int jitterMicros) {
    this.latencyMicros = leastMicros;
    this.jitterMicros = jitterMicros;
  }

  /** Delays every packet, and makes each wait for the bytes ahead. Negative times undo that. */
  public void slowBy(int micros, int moreMicrosAKibibyte) {
    extraMicros += micros;
    microsAKibibyte += moreMicrosAKibibyte;
  }

  public void setWeather(WireConditions weather) {
    this.weather = weather;
  }

  /** Adds a step that sees, and may rewrite, each packet as it is sent. */
  public void tamper(UnaryOperator<byte[]> step) {
    tampering = tampering.andThen(step);
  }

  void send(byte[] packet, long departureMicros) {
    inject(tampering.apply(packet), departureMicros);
  }

  /** Carries a packet as it is. */
  public void inject(byte[] packet, long departureMicros) {
    if (dice.percent(weather.lossPercent())) {
      if (dice.percent(FALSE_HANG_UP_PERCENT)) {
        hangUp();
      }
      return;
    }
    long leavesMicros = departureMicros;
    if (microsAKibibyte > 0) {
      if (queuedUntilMicros > departureMicros + LONGEST_QUEUE_MICROS) {
        return;
      }
      leavesMicros =
          Math.max(leavesMicros, queuedUntilMicros) + packet.length * microsAKibibyte / 1_024;
      queuedUntilMicros = leavesMicros;
    }
    long arrival = leavesMicros + extraMicros + latencyMicros + dice.between(0, jitterMicros);
    lastArrivalMicros = Math.max(lastArrivalMicros, arrival);
    boolean late = dice.percent(weather.delayPercent());
    timeline.at(lastArrivalMicros + (late ? delayMicros() : 0), () -> arrive(packet));
    if (dice.percent(weather.duplicatePercent())) {
      timeline.at(lastArrivalMicros + delayMicros(), () -> arrive(packet.clone()));
    }
  }

  /** Closes the connection, after the packets that are in flight. */
  void hangUp() {
    timeline.at(
        Math.max(lastArrivalMicros, timeline.micros() + latencyMicros),
        () -> {
          if (!isBlocked()) {
            onHangUp.run();
          }
        });
  }

  private long delayMicros() {
    return dice.anyScale(1_000, weather.delayMillis() * 1_000L);
  }

  private void arrive(byte[] packet) {
    if (cuts > 0) {
      return;
    }
    if (clogs > 0) {
      held.add(packet);
    } else {
      receiver.accept(packet);
    }
  }
}

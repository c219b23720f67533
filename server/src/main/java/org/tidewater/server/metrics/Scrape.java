package org.tidewater.server.metrics;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;

/** One scrape's figures. */
record Scrape(MeterRegistry registry) {
  private static final String PREFIX = "tidewater.";

  void gauge(String name, Number value, String... tags) {
    Gauge.builder(PREFIX + name, () -> value).tags(tags).register(registry);
  }

  void flag(String name, boolean value, String... tags) {
    gauge(name, value ? 1 : 0, tags);
  }

  void seconds(String name, long millis, String... tags) {
    gauge(name + ".seconds", millis / 1e3, tags);
  }

  void counter(String name, Number value) {
    registry.counter(PREFIX + name).increment(value.doubleValue());
  }
}

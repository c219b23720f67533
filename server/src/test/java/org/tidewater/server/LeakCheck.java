package org.tidewater.server;

import io.netty.buffer.ByteBuf;
import io.netty.util.LeakPresenceDetector;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Fails any test class of this module that leaves a Netty buffer unreleased. The pom installs it,
 * with a detector that counts every buffer and so needs no garbage collection.
 */
public final class LeakCheck implements AfterAllCallback {
  @Override
  public void afterAll(ExtensionContext context) {
    LeakPresenceDetector.check();
  }

  /** Leaves out the native parts of TLS contexts, which the collector is meant to free. */
  public static final class Detector<T> extends LeakPresenceDetector<T> {
    private static final ResourceScope UNCHECKED = new ResourceScope("unchecked");

    private final boolean forBuffers;

    public Detector(Class<?> type, int samplingInterval) {
      super(type);
      // The check itself asks for a detector of Object.
      forBuffers = type == ByteBuf.class || type == Object.class;
    }

    /** Netty looks for both constructors. */
    public Detector(Class<?> type, int samplingInterval, long unused) {
      this(type, samplingInterval);
    }

    @Override
    protected ResourceScope currentScope() {
      return forBuffers ? super.currentScope() : UNCHECKED;
    }
  }
}

package org.tidewater.protocol.value;

import org.tidewater.protocol.wire.ByteReader;
import org.tidewater.protocol.wire.ByteWriter;

/** All that one tree learns of a trade. A lock and an EXPECT match only on equal terms. */
public record Terms(Kind kind, Scope scope, Leg leg, Deadline deadline) {
  public Tree tree() {
    return leg.tree();
  }

  public Terms atParent() {
    return scope.isInternal() ? new Terms(kind, scope.atParent(), leg, deadline) : this;
  }

  public void write(ByteWriter out) {
    out.writeEnum(kind);
    scope.write(out);
    leg.write(out);
    deadline.write(out);
  }

  public static Terms read(ByteReader in) {
    return new Terms(Kind.read(in), Scope.read(in), Leg.read(in), Deadline.read(in));
  }
}

package org.tidewater.harness.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.MoveRequest;
import org.tidewater.api.json.SupplyRequest;

/** A write that is idempotent by its reference, just as it was sent. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface SentOrder {
  record Instruct(InstructionRequest request) implements SentOrder {}

  record Move(MoveRequest request) implements SentOrder {}

  record Issue(SupplyRequest request) implements SentOrder {}

  record Redeem(SupplyRequest request) implements SentOrder {}

  default String reference() {
    return switch (this) {
      case Instruct(InstructionRequest request) -> request.reference();
      case Move(MoveRequest request) -> request.reference();
      case Issue(SupplyRequest request) -> request.reference();
      case Redeem(SupplyRequest request) -> request.reference();
    };
  }
}

package org.tidewater.files.instruct;

import org.tidewater.api.json.InstructionRequest;

/**
 * What a ledger's API demands of any instruction, however it arrives. Several threads may ask at
 * once.
 */
public interface ApiRules {
  /** Refuses with an IllegalArgumentException that states the rule. */
  void checkReference(String text);

  /** Refuses with an IllegalArgumentException that states the rule. */
  void checkAccount(String text);

  /** The instruction in its plainest spelling. Refuses with an ApiException. */
  InstructionRequest plainest(InstructionRequest instruction);
}

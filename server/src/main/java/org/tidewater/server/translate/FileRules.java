package org.tidewater.server.translate;

import org.tidewater.api.json.InstructionRequest;
import org.tidewater.files.instruct.ApiRules;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Reference;
import org.tidewater.ledger.command.Refusal;

/** Holds a file's rows to the same rules as the API's JSON. */
public final class FileRules implements ApiRules {
  @Override
  public void checkReference(String text) {
    if (!new Reference(text).isClear()) {
      throw new IllegalArgumentException(Refusal.UNCLEAR_REFERENCE.explanation());
    }
  }

  @Override
  public void checkAccount(String text) {
    var _ = new AccountPath(text);
  }

  @Override
  public InstructionRequest plainest(InstructionRequest instruction) {
    return InstructionViews.request(instruction.reference(), Orders.settle(instruction));
  }
}

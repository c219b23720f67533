package org.tidewater.server.http;

import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.replica.Replica;

/** Who sent a request, and to which ledger. */
record Caller(ServedLedger ledger, Credential credential, Quota quota) {
  Replica replica() {
    return ledger.replica();
  }

  ClientId client() {
    return credential.client();
  }

  void requireOperator(@Nullable String field) {
    if (credential.rights() != Credential.Rights.OPERATOR) {
      throw new ApiException(ErrorCode.FORBIDDEN, field, "this needs an operator's credential");
    }
  }
}

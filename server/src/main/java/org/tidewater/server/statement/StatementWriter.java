package org.tidewater.server.statement;

import java.io.IOException;
import java.util.List;
import org.tidewater.api.json.Statement;

/** One format of statement. Its methods are called in this order. */
public interface StatementWriter {
  void open(Statement.Heading heading, List<Statement.Balance> opening) throws IOException;

  void add(Statement.Movement movement) throws IOException;

  /** For a movement whose instruction names no other account. */
  default void addOfOneAccount(Statement.Movement movement) throws IOException {
    add(movement);
  }

  /** Writes an ending, without which a reader knows the statement to be cut short. */
  void close(Statement.Heading heading, List<Statement.Balance> closing) throws IOException;
}

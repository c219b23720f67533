package org.tidewater.ledger.table;

import org.tidewater.protocol.value.HashLock;
import org.tidewater.protocol.value.Secret;

/** The words of one row. Only a class that has a field's place can reach that field. */
public interface Fields {
  long get(RowLayout.Field field);

  void set(RowLayout.Field field, long value);

  boolean is(RowLayout.Field flag);

  void set(RowLayout.Field flag, boolean value);

  <E extends Enum<E>> E get(RowLayout.Field field, E[] constants);

  void set(RowLayout.Field field, Enum<?> value);

  boolean is(RowLayout.Field field, Enum<?> value);

  HashLock getHash(RowLayout.Wide field);

  boolean holds(RowLayout.Wide field, HashLock hash);

  void set(RowLayout.Wide field, HashLock hash);

  Secret getSecret(RowLayout.Wide field);

  void set(RowLayout.Wide field, Secret secret);
}

package org.tidewater.protocol.message;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where the fields of one type of message start. A field that it lacks is at {@link #ABSENT}. */
final class Layout {
  /** The first byte is the type's number, so no field starts here. */
  static final int ABSENT = 0;

  // Within the terms.
  static final int SCOPE = 1;
  static final int ASSET = 2;
  static final int AMOUNT = 10;
  static final int DEADLINE = 18;

  private enum Field {
    TREE(1),
    HASH(32),
    CUTOFF(8),
    DIRECTION(1),
    SECRET(32),
    BALANCE(8),
    TERMS(26),
    TAG(8),
    PROOF(8);

    private final int bytes;

    Field(int bytes) {
      this.bytes = bytes;
    }
  }

  private static final @Nullable Layout[] BY_NUMBER = new Layout[1 << Byte.SIZE];

  static {
    define(1, MessageView.Type.EXPECT, Field.HASH, Field.TERMS);
    define(18, MessageView.Type.EXPECT, Field.HASH, Field.TERMS, Field.TAG);
    define(5, MessageView.Type.LOCK, Field.HASH, Field.CUTOFF, Field.TERMS, Field.PROOF);
    define(
        19, MessageView.Type.LOCK, Field.HASH, Field.CUTOFF, Field.TERMS, Field.TAG, Field.PROOF);
    define(7, MessageView.Type.CLAIM, Field.TREE, Field.CUTOFF, Field.SECRET);
    define(11, MessageView.Type.WITHDRAW, Field.TREE, Field.HASH);
    define(13, MessageView.Type.DECLINE, Field.TREE, Field.HASH, Field.CUTOFF);
    define(4, MessageView.Type.READY, Field.HASH, Field.CUTOFF);
    define(6, MessageView.Type.LOCKED, Field.TREE, Field.HASH, Field.CUTOFF, Field.PROOF);
    define(
        9,
        MessageView.Type.SETTLED,
        Field.TREE,
        Field.CUTOFF,
        Field.DIRECTION,
        Field.SECRET,
        Field.BALANCE);
    define(10, MessageView.Type.REFUNDED, Field.TREE, Field.HASH, Field.CUTOFF, Field.DIRECTION);
    define(12, MessageView.Type.GONE, Field.TREE, Field.HASH);
  }

  final MessageView.Type type;
  final int tree;
  final int hash;
  final int cutoff;
  final int direction;
  final int secret;
  final int balance;
  final int terms;
  final int tag;
  final int proof;

  /** Where those end, and its via or its seal starts. */
  final int end;

  final boolean isMarked;

  private Layout(MessageView.Type type, boolean isMarked, List<Field> fields) {
    this.type = type;
    this.isMarked = isMarked;
    tree = startOf(Field.TREE, fields);
    hash = startOf(Field.HASH, fields);
    cutoff = startOf(Field.CUTOFF, fields);
    direction = startOf(Field.DIRECTION, fields);
    secret = startOf(Field.SECRET, fields);
    balance = startOf(Field.BALANCE, fields);
    terms = startOf(Field.TERMS, fields);
    tag = startOf(Field.TAG, fields);
    proof = startOf(Field.PROOF, fields);
    end = endOf(fields);
  }

  /** Null for a message that is not about a relay's record. */
  static @Nullable Layout of(int number) {
    return BY_NUMBER[number & 0xFF];
  }

  private static void define(int number, MessageView.Type type, Field... fields) {
    BY_NUMBER[number] = new Layout(type, false, List.of(fields));
    BY_NUMBER[number + MessageCodec.MARKED] = new Layout(type, true, List.of(fields));
  }

  private static int startOf(Field field, List<Field> fields) {
    return fields.contains(field) ? endOf(fields.subList(0, fields.indexOf(field))) : ABSENT;
  }

  private static int endOf(List<Field> fields) {
    return 1 + fields.stream().mapToInt(field -> field.bytes).sum();
  }
}

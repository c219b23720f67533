package org.tidewater.api.rows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toUnmodifiableMap;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.InstructionField;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.Wire;
import org.tidewater.api.text.Decimals;

/**
 * A batch of instructions under a row of their fields' titles. It checks only what JSON's types
 * would, so both forms are then validated by the same code.
 */
public final class InstructionRows {
  private static final List<InstructionField> FIELDS = List.of(InstructionField.values());
  private static final Map<String, InstructionField> COLUMNS =
      FIELDS.stream()
          .filter(field -> field.form() != InstructionField.Form.ALLOCATIONS)
          .collect(toUnmodifiableMap(InstructionField::title, field -> field));
  private static final int USUAL_ROW_LENGTH = 160;

  private InstructionRows() {}

  /** Null if a cell cannot hold some value: allocations, an empty text, or a tab in one. */
  public static byte @Nullable [] write(List<InstructionRequest> requests) {
    List<InstructionField> columns = columnsOf(requests);
    StringBuilder text = new StringBuilder(USUAL_ROW_LENGTH * (requests.size() + 1));
    columns.forEach(column -> text.append(column.title()).append('\t'));
    text.setCharAt(text.length() - 1, '\n');
    for (InstructionRequest request : requests) {
      for (InstructionField column : columns) {
        if (!append(text, column.of(request))) {
          return null;
        }
        text.append('\t');
      }
      text.setCharAt(text.length() - 1, '\n');
    }
    return text.toString().getBytes(UTF_8);
  }

  private static List<InstructionField> columnsOf(List<InstructionRequest> requests) {
    List<InstructionField> columns = new ArrayList<>();
    for (InstructionField field : FIELDS) {
      boolean isUsed = field == InstructionField.REFERENCE;
      for (int row = 0; !isUsed && row < requests.size(); row++) {
        isUsed = field.of(requests.get(row)) != null;
      }
      if (isUsed) {
        columns.add(field);
      }
    }
    return columns;
  }

  private static boolean append(StringBuilder text, @Nullable Object value) {
    if (value instanceof String cell) {
      text.append(cell);
      return fitsACell(cell);
    } else if (value instanceof InstructionRequest.Side side) {
      text.append(Words.SIDES.of(side));
    } else if (value instanceof List) {
      return false;
    } else if (value != null) {
      text.append(value);
    }
    return true;
  }

  /** A lone surrogate would arrive as a question mark, and so as another, valid text. */
  private static boolean fitsACell(String value) {
    for (int at = 0; at < value.length(); at++) {
      if (value.charAt(at) < ' ' || Character.isSurrogate(value.charAt(at))) {
        return false;
      }
    }
    return !value.isEmpty();
  }

  /** Refuses the whole batch with an {@link ApiException} if it has the wrong shape. */
  public static List<InstructionRequest> read(ByteBuffer body) {
    Cells cells = new Cells(textOf(body));
    var _ = cells.nextRow();
    List<InstructionField> columns = readTitles(cells);
    List<InstructionRequest> requests = new ArrayList<>();
    Map<InstructionField, @Nullable Object> values = new EnumMap<>(InstructionField.class);
    while (cells.nextRow()) {
      if (requests.size() == Wire.MAX_BATCH_ITEMS) {
        throw Wire.tooManyItems();
      }
      int count = 0;
      for (; count < columns.size() && cells.hasCell(); count++) {
        InstructionField column = columns.get(count);
        String cell = cells.next();
        values.put(column, cell == null ? null : valueOf(column, cell, requests.size()));
      }
      if (count < columns.size() || cells.hasCell()) {
        throw malformed("items[" + requests.size() + "]", "a row has one cell for each title");
      }
      requests.add(InstructionRequest.of(values::get));
    }
    return requests;
  }

  private static String textOf(ByteBuffer body) {
    String text;
    try {
      text = UTF_8.newDecoder().decode(body).toString();
    } catch (CharacterCodingException _) {
      throw malformed(null, "rows are in UTF-8");
    }
    if (!text.endsWith("\n") || text.indexOf('\r') >= 0) {
      throw malformed(null, "every row ends with a line feed, and has no carriage return");
    }
    return text;
  }

  private static List<InstructionField> readTitles(Cells cells) {
    List<InstructionField> columns = new ArrayList<>();
    while (cells.hasCell()) {
      String title = cells.next();
      InstructionField column = title == null ? null : COLUMNS.get(title);
      if (column == null || columns.contains(column)) {
        throw new ApiException(
            ErrorCode.UNKNOWN_FIELD,
            null,
            "title %d of the first row is repeated, or is not one of %s"
                .formatted(
                    columns.size() + 1,
                    String.join(", ", COLUMNS.keySet().stream().sorted().toList())));
      }
      columns.add(column);
    }
    return columns;
  }

  private static Object valueOf(InstructionField column, String cell, int row) {
    if (cell.length() > Wire.MAX_TEXT_LENGTH) {
      throw invalid(column, row, "at most " + Wire.MAX_TEXT_LENGTH + " characters long");
    }
    return switch (column.form()) {
      case SIDE -> {
        InstructionRequest.Side side = Words.SIDES.find(cell);
        if (side == null) {
          throw invalid(column, row, "one of deliver, receive");
        }
        yield side;
      }
      case FLAG -> {
        if (!cell.equals("true") && !cell.equals("false")) {
          throw invalid(column, row, "true or false");
        }
        yield cell.equals("true");
      }
      case PRIORITY, STEPS, NUMBER -> {
        try {
          yield Math.toIntExact(Decimals.wholeNumber(cell));
        } catch (NumberFormatException | ArithmeticException _) {
          throw invalid(column, row, "a whole number");
        }
      }
      default -> cell;
    };
  }

  private static ApiException invalid(InstructionField column, int row, String expected) {
    return new ApiException(
        ErrorCode.INVALID_VALUE, "items[" + row + "]." + column.title(), "must be " + expected);
  }

  private static ApiException malformed(@Nullable String field, String rule) {
    return new ApiException(ErrorCode.MALFORMED_REQUEST, field, rule);
  }
}

package org.tidewater.api.rows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.List;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.InstructionStatus;
import org.tidewater.api.json.ItemResult;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.Receipt;

/** The answer to {@link InstructionRows}. A row has an error, as JSON, or else a receipt. */
public final class ReceiptRows {
  private static final String TITLES = "error\treference\tstatus\tcreated\tticket\tevent\tmatching";
  private static final String NO_RECEIPT = TITLES.replaceAll("[a-z]", "");
  private static final int USUAL_ROW_LENGTH = 64;

  private ReceiptRows() {}

  /** Each result that is no error must be a {@link Receipt}. */
  public static byte[] write(List<? extends ItemResult<?>> results) {
    Repeats<ApiError, String> errors = new Repeats<>(Json.MAPPER::writeValueAsString);
    StringBuilder text = new StringBuilder(USUAL_ROW_LENGTH * (results.size() + 1));
    text.append(TITLES).append('\n');
    for (ItemResult<?> result : results) {
      if (result.ok() instanceof Receipt receipt) {
        text.append('\t').append(receipt.reference());
        text.append('\t').append(Words.STATUSES.of(receipt.status()));
        text.append('\t').append(receipt.created());
        text.append('\t').append(requireNonNullElse(receipt.ticket(), ""));
        text.append('\t').append(receipt.event() == null ? "" : receipt.event().toString());
        text.append('\t').append(Words.MATCHINGS.of(receipt.matching()));
      } else {
        text.append(errors.convert(requireNonNull(result.error()))).append(NO_RECEIPT);
      }
      text.append('\n');
    }
    return text.toString().getBytes(UTF_8);
  }

  /** It skips columns that a later server may add. */
  public static List<ItemResult<Receipt>> read(byte[] body) {
    String text = new String(body, UTF_8);
    Cells cells = new Cells(text);
    if (!text.startsWith(TITLES) || !cells.nextRow()) {
      throw new IllegalStateException("the reply is not rows of receipts");
    }
    Repeats<String, ItemResult<Receipt>> errors =
        new Repeats<>(json -> ItemResult.failed(Json.MAPPER.readValue(json, ApiError.class)));
    List<ItemResult<Receipt>> results = new ArrayList<>();
    while (cells.nextRow()) {
      String error = cells.next();
      results.add(error == null ? ItemResult.of(receiptIn(cells)) : errors.convert(error));
    }
    return results;
  }

  private static Receipt receiptIn(Cells cells) {
    String reference = requireNonNull(cells.next());
    InstructionStatus status = requireNonNull(Words.STATUSES.find(cells.next()));
    boolean created = "true".equals(cells.next());
    String ticket = cells.next();
    String event = cells.next();
    return new Receipt(
        reference,
        status,
        created,
        ticket,
        event == null ? null : Long.valueOf(event),
        Words.MATCHINGS.find(cells.next()));
  }
}

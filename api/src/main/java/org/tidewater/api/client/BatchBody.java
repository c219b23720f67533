package org.tidewater.api.client;

import io.netty.handler.codec.http.HttpHeaderValues;
import java.util.List;
import java.util.function.Function;
import org.tidewater.api.json.Batch;
import org.tidewater.api.json.InstructionRequest;
import org.tidewater.api.json.ItemResult;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.Receipt;
import org.tidewater.api.json.Wire;
import org.tidewater.api.rows.InstructionRows;
import org.tidewater.api.rows.ReceiptRows;
import tools.jackson.databind.ObjectReader;

/** One batch as it is sent, and how to read its reply. */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record BatchBody<T>(
    byte[] bytes, CharSequence type, Function<byte[], List<ItemResult<T>>> results) {
  static <T> BatchBody<T> json(List<?> items, ObjectReader reader) {
    return new BatchBody<>(
        Json.MAPPER.writeValueAsBytes(new Batch<>(items)),
        HttpHeaderValues.APPLICATION_JSON,
        reply -> reader.<Batch.Reply<T>>readValue(reply).results());
  }

  /** As rows, unless one is a block. */
  static BatchBody<Receipt> ofInstructions(List<InstructionRequest> items) {
    byte[] rows = InstructionRows.write(items);
    return rows == null
        ? json(items, LedgerClient.RECEIPTS)
        : new BatchBody<>(rows, Wire.ROWS_TYPE, ReceiptRows::read);
  }
}

package org.tidewater.server.http.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.Unpooled;
import java.io.OutputStream;
import java.util.List;
import org.tidewater.api.json.Json;
import org.tidewater.api.json.Outcome;
import org.tidewater.api.rows.OutcomeRows;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.ClientId;
import org.tidewater.ledger.view.Notices;
import org.tidewater.ledger.view.Notices.Notice;
import org.tidewater.server.translate.InstructionViews;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.SequenceWriter;
import tools.jackson.databind.SerializationFeature;

/** A client's outcomes, as server-sent events or {@code inRows}. */
record OutcomeSource(ClientId client, boolean inRows) implements EventSource<Notice> {
  private static final ObjectWriter OUTCOME =
      Json.MAPPER
          .writerFor(Outcome.class)
          .withRootValueSeparator("")
          .without(SerializationFeature.FLUSH_AFTER_WRITE_VALUE);

  @Override
  public long newest(LedgerReader books) {
    return books.events(client, 0, 0).last();
  }

  @Override
  public Run<Notice> after(LedgerReader books, long cursor, int limit) {
    Notices found = books.notices(client, cursor, limit);
    return new Run<>(found.notices(), found.expired(), found.last());
  }

  @Override
  public long numberOf(Notice outcome) {
    return outcome.event();
  }

  @Override
  public boolean mayLead() {
    return true;
  }

  @Override
  public ByteBuf encode(List<Notice> outcomes, ByteBufAllocator allocator) {
    if (inRows) {
      return Unpooled.wrappedBuffer(
          OutcomeRows.write(outcomes.stream().map(InstructionViews::outcome).toList())
              .getBytes(UTF_8));
    }
    ByteBuf bytes = allocator.buffer(128 * outcomes.size());
    try (JsonGenerator out =
            OUTCOME.createGenerator((OutputStream) new ByteBufOutputStream(bytes));
        SequenceWriter values = OUTCOME.writeValues(out)) {
      for (Notice finished : outcomes) {
        out.writeRaw("id: " + finished.event() + "\ndata: ");
        values.write(InstructionViews.outcome(finished));
        out.writeRaw("\n\n");
      }
    }
    return bytes;
  }
}

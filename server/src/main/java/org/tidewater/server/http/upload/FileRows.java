package org.tidewater.server.http.upload;

import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.tidewater.api.json.ApiError;
import org.tidewater.api.json.ApiException;
import org.tidewater.api.json.ErrorCode;
import org.tidewater.api.json.Wire;
import org.tidewater.files.FileException;
import org.tidewater.files.Problem;
import org.tidewater.files.instruct.ApiRules;
import org.tidewater.files.instruct.FileAnswers;
import org.tidewater.files.instruct.InstructionRow;
import org.tidewater.files.instruct.RowVerdict;
import org.tidewater.files.iso.Sese024;
import org.tidewater.files.iso.Writer;
import org.tidewater.ledger.LedgerReader;
import org.tidewater.ledger.command.AccountPath;
import org.tidewater.ledger.command.Command;
import org.tidewater.server.http.caller.Caller;
import org.tidewater.server.http.connection.Reply;
import org.tidewater.server.http.side.ByteChunks;
import org.tidewater.server.http.side.Screening;
import org.tidewater.server.translate.FileRules;

/**
 * The steps that a file's instructions take, by whichever endpoint they come. All run off the loop.
 */
public record FileRows(Screening screening, OptionalLong firstCopyMillis) {
  private static final Problem REFUSED_BEFORE =
      new Problem(
          0,
          "",
          "this file was refused when you last sent it, and this may be a late copy; to try again, send after_refusal");

  /** Has the reader go by this ledger's rules, and finds the accounts that aliases stand for. */
  public List<InstructionRow> read(Function<ApiRules, List<InstructionRow>> reader) {
    Caller caller = screening.caller();
    FileRules rules =
        new FileRules(
            caller.instruments(),
            caller.rulebook().calendar(),
            this::startsAnother,
            () -> screening.job().read(LedgerReader::directory));
    return AliasSearch.resolve(
        reader.apply(rules),
        caller.confine("account", null),
        caller.instruments(),
        screening.job());
  }

  /** In their order, such an account comes next. */
  private boolean startsAnother(AccountPath account) {
    AccountPath top = screening.caller().confine("account", null);
    return screening.job().read(ledger -> ledger.accounts(top, account, 1)).stream()
        .anyMatch(next -> next.value().startsWith(account.value()));
  }

  /** It must follow a fresh read. */
  public void refuseALateCopy() {
    if (screening.wasRefused()) {
      throw new FileException("file", List.of(REFUSED_BEFORE));
    }
  }

  FileAnswers rehearse(
      List<InstructionRow> rows, Function<InstructionRow, Command.Request> commands) {
    return submission(rows, commands).rehearse();
  }

  /** Once a row may have gone, no error may say that nothing was done. */
  public FileAnswers carryOut(
      List<InstructionRow> rows, Function<InstructionRow, Command.Request> commands) {
    try {
      return submission(rows, commands).carryOut();
    } catch (ApiException | CompletionException e) {
      ApiError error = ApiException.errorOf(e);
      if (error == null) {
        throw e;
      }
      throw new ApiException(
          ErrorCode.UNKNOWN_OUTCOME, null, error.message() + "; some rows may have been accepted");
    }
  }

  private FileSubmission submission(
      List<InstructionRow> rows, Function<InstructionRow, Command.Request> commands) {
    return new FileSubmission(
        screening.caller(),
        screening.job(),
        rows,
        commands,
        firstCopyMillis,
        this::refuseALateCopy);
  }

  /** No sese.024 may stand for this error, since its instruction may well have settled. */
  public static void failIfForOtherBooks(FileAnswers answers) {
    for (RowVerdict verdict : answers.all()) {
      if (verdict instanceof RowVerdict.Refused row && row.error().code() == ErrorCode.BOOKS_LOST) {
        throw new ApiException(row.error());
      }
    }
  }

  /** The step that answers a malformed file with a sese.024 for each of its instructions. */
  public static Runnable rejectInIso(FileException refusal, Reply reply) {
    ByteChunks advices = new ByteChunks();
    Writer.many(advices, out -> Sese024.writeMalformed(out, refusal));
    byte[] body = advices.take();
    return () -> {
      reply.headers().setInt(Wire.PROBLEMS_HEADER, refusal.problems().size());
      reply.bytes(HttpResponseStatus.BAD_REQUEST, HttpHeaderValues.APPLICATION_XML, body);
    };
  }
}

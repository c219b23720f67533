package org.tidewater.ledger.migration;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.tidewater.ledger.config.LedgerConfig;
import org.tidewater.ledger.section.StoredSections;
import org.tidewater.protocol.wire.ByteReader;

/**
 * Books of versions 1 to 3, which releases 0.1.0 to 0.3.0 wrote: parts end to end, with no tags.
 */
final class UntaggedBooks {
  final int version;
  final ByteReader in;
  final LedgerConfig config;
  final StoredSections sections = new StoredSections();

  private UntaggedBooks(int version, ByteReader in, LedgerConfig config) {
    this.version = version;
    this.in = in;
    this.config = config;
  }

  /** {@code nowMillis} is the time of the last entry that the books had applied. */
  record Split(StoredSections sections, long nowMillis) {}

  static Split split(int version, List<byte[]> chunks, LedgerConfig config) {
    ByteReader in = ByteReader.ofChunks(chunks.stream().map(ByteBuffer::wrap).toList());
    UntaggedBooks books = new UntaggedBooks(version, in, config);
    OldSettings settings = new OldSettings(books);
    long nowMillis = settings.context();
    settings.recovery();
    List<String> joinedTrees = settings.roster();
    OldLinks.linksAndLag(books);
    books.section("book", OldBook::copy);
    new OldParties(books, nowMillis).split();
    settings.credentials();
    OldTrees.split(books, joinedTrees);
    books.section("archive", old -> OldHistory.archive(old, nowMillis, config));
    books.section("journal", old -> OldHistory.journal(old, nowMillis));
    in.expectEnd();
    return new Split(books.sections, nowMillis);
  }

  /** Makes a section of what comes next. */
  void section(String tag, Consumer<Transcript> copier) {
    sections.put(tag, out -> copier.accept(new Transcript(version, in, out)));
  }

  /** The same for a part that came with a version. Before it, the section is absent. */
  void sectionSince(int since, String tag, Consumer<Transcript> copier) {
    if (version >= since) {
      section(tag, copier);
    }
  }
}

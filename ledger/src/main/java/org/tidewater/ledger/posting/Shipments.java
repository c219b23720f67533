package org.tidewater.ledger.posting;

import java.util.ArrayList;
import java.util.List;
import org.tidewater.ledger.command.Command;
import org.tidewater.ledger.section.Section;
import org.tidewater.ledger.tape.Extent;
import org.tidewater.ledger.tape.FrozenTape;
import org.tidewater.ledger.tape.PageLostException;
import org.tidewater.ledger.tape.Series;
import org.tidewater.ledger.tape.Shelf;

/** Which pages of postings are in the object store. No snapshot, copy or backup needs those. */
final class Shipments {
  /** The pages from this one on have this tag. */
  private record Stretch(long firstPage, long tag) {}

  private record Stored(List<Stretch> stretches, long endPage) {}

  /** Readers on other threads look here for pages that have moved since they began. */
  private volatile Stored all = new Stored(List.of(), 0);

  long endPage() {
    return all.endPage();
  }

  /** A late copy changes nothing, and nor do pages that would leave a gap. */
  void add(Command.Shipped pages, Extent kept) {
    if (pages.firstPage() < endPage()
        || pages.firstPage() > Math.max(endPage(), kept.first())
        || pages.endPage() <= pages.firstPage()
        || pages.endPage() > kept.end()) {
      return;
    }
    List<Stretch> stretches = new ArrayList<>(all.stretches());
    if (stretches.isEmpty() || stretches.getLast().tag() != pages.tag()) {
      stretches.add(new Stretch(pages.firstPage(), pages.tag()));
    }
    while (stretches.size() > 1 && stretches.get(1).firstPage() <= kept.first()) {
      stretches.removeFirst();
    }
    all = new Stored(List.copyOf(stretches), pages.endPage());
  }

  /** Only of a page that has been shipped, and is kept. */
  long tagOf(long page) {
    return tagOf(all, page);
  }

  private static long tagOf(Stored shipped, long page) {
    return shipped.stretches().reversed().stream()
        .filter(stretch -> stretch.firstPage() <= page)
        .findFirst()
        .orElseThrow(() -> new PageLostException(Series.POSTINGS, page))
        .tag();
  }

  /** That tape, with its shipped pages, and those that are shipped while it is being read. */
  FrozenTape complete(FrozenTape near, Shelf shelf) {
    Stored atFirst = all;
    Shelf.Afar afar = shelf.afar();
    return new FrozenTape(
        page -> {
          if (page < atFirst.endPage()) {
            return afar.read(tagOf(atFirst, page), page);
          }
          try {
            if (page >= endPage()) {
              return near.pages().apply(page);
            }
          } catch (PageLostException e) {
            if (page >= endPage()) {
              throw e;
            }
          }
          return afar.read(tagOf(page), page);
        },
        near.pageBytes(),
        near.end());
  }

  Section section() {
    return Section.ofRecord("shipments", Stored.class, () -> all, stored -> all = stored);
  }
}

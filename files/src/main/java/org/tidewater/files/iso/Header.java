package org.tidewater.files.iso;

import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.tidewater.files.Problems;

/** A business header, which can say that its message is not to be acted on. */
public final class Header {
  static final Set<String> NAMES = Set.of("AppHdr", "BizAppHdr");

  /** Each of its values marks a message as sent for information only. */
  static final String COPY = "CpyDplct";

  /** A possible duplicate is harmless, because a reference is carried out once. */
  private static final Checklist ELEMENTS =
      new Checklist()
          .read("MsgDefIdr " + COPY)
          .passOver("CharSet Fr To BizMsgIdr BizSvc MktPrctc CreDt PssblDplct Prty Sgntr Rltd")
          // The header that SWIFT used before ISO 20022 had one.
          .read("MsgName")
          .passOver("From SvcName MsgRef CrDate Dup");

  private Header() {}

  /** Gives {@code faults} a path and a reason. A kind is such as {@code sese.023}. */
  public static void check(Element header, List<String> kinds, BiConsumer<String, String> faults) {
    ELEMENTS.check(header, faults);
    for (Element child : header.children()) {
      boolean namesKind = child.name().equals("MsgDefIdr") || child.name().equals("MsgName");
      if (child.name().equals(COPY) && child.hasContent()) {
        faults.accept(
            COPY, Problems.quote(child.text()) + " marks the message as sent for information only");
      } else if (namesKind
          && child.hasContent()
          && kinds.stream().noneMatch(child.text()::contains)) {
        faults.accept(
            child.name(),
            Problems.quote(child.text()) + ": expected a " + String.join(" or ", kinds));
      }
    }
  }
}

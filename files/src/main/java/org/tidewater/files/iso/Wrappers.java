package org.tidewater.files.iso;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The open elements that have been taken for wrappers. With no Document and no namespace, a message
 * of another kind looks like one at first. A wrapper may be named like a message, and its notes may
 * hold identifiers, so it takes both, and no message inside, to tell.
 */
final class Wrappers {
  /** ISO 20022 names a message by what it is, or by a verb. Its first versions used the number. */
  private static final Pattern MESSAGE =
      Pattern.compile(
          "[A-Z]\\w+(Instr|Req|Advc|Conf|Rpt|Ntfctn|Qry|Rspn|Stmt|Initn|Trf|Dbt|Ordr|Cxl|Rtr|Rvsl"
              + "|Rjctn|Amdmnt|Prpsl)(V\\d\\d)?|(Get|Rtr|Modfy|Cxl)[A-Z]\\w+"
              + "|(?!head)[a-z]{4}\\.\\d{3}\\.\\d{3}\\.\\d\\d");

  private static final Pattern IDENTIFIER =
      Pattern.compile("(\\w*(Tx|Msg|Instr|Req|Evt|Mtg|Ordr|Trf|Doc|Stmt|Rpt|Ntfctn))?(Id|Ref)");

  /** What holds these is a message, whatever its name. */
  private static final Pattern TERMS = Pattern.compile("QtyAndAcctDtls|SttlmTpAndAddtlParams");

  private static final Pattern TAG = Pattern.compile("<(?:\\w+:)?([\\w.]+)");

  private static final class Open {
    final String name;
    final long messagesBefore;
    boolean holdsIdentifier;
    boolean holdsTerms;

    Open(String name, long messagesBefore) {
      this.name = name;
      this.messagesBefore = messagesBefore;
    }
  }

  private final Deque<Open> open = new ArrayDeque<>();

  boolean isEmpty() {
    return open.isEmpty();
  }

  /** {@code messages} is how many the file has had so far. */
  void enter(String name, long messages) {
    if (IDENTIFIER.matcher(name).matches()) {
      open.forEach(outer -> outer.holdsIdentifier = true);
    } else if (!open.isEmpty() && TERMS.matcher(name).matches()) {
      open.getFirst().holdsTerms = true;
    }
    open.push(new Open(name, messages));
  }

  /** Returns the element's name if it has turned out to be a message. */
  Optional<String> leave(long messages) {
    Open left = open.pop();
    boolean isMessage =
        left.messagesBefore == messages
            && (left.holdsTerms || (left.holdsIdentifier && MESSAGE.matcher(left.name).matches()));
    return isMessage ? Optional.of(left.name) : Optional.empty();
  }

  /** The same signs, in XML that a wrapper holds as text. */
  static boolean quotesMessage(String text) {
    boolean named = false;
    for (Matcher tags = TAG.matcher(text); tags.find(); ) {
      String name = tags.group(1);
      if (TERMS.matcher(name).matches() || (named && IDENTIFIER.matcher(name).matches())) {
        return true;
      }
      named |= MESSAGE.matcher(name).matches();
    }
    return false;
  }
}

package org.tidewater.files.iso;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.tidewater.files.Problems;

/**
 * The elements that a message may hold. Any other that has content could change what the message
 * means, so it is a fault. Paths are separated by white space, and {@code A/B,C} stands for {@code
 * A/B} and {@code A/C}.
 */
public final class Checklist {
  private static final int MAX_NAME_LENGTH = 40;

  private enum Rule {
    /** It holds only other elements. */
    GROUP,
    READ,
    PASS_OVER,
    ONLY
  }

  private final Map<String, Checklist> children = new HashMap<>();
  private Rule rule = Rule.GROUP;
  private List<String> values = List.of();

  /** The caller judges these elements' own text. */
  public Checklist read(String paths) {
    return add(paths, Rule.READ, List.of());
  }

  /** Nothing in these changes what is to be done. */
  public Checklist passOver(String paths) {
    return add(paths, Rule.PASS_OVER, List.of());
  }

  /** With one of these values they ask for nothing but what is done anyway. */
  public Checklist only(String paths, String allowed) {
    return add(paths, Rule.ONLY, List.of(allowed.strip().split("\\s+")));
  }

  private Checklist add(String paths, Rule given, List<String> allowed) {
    for (String path : paths.strip().split("\\s+", -1)) {
      List<Checklist> reached = List.of(this);
      for (String step : path.split("/", -1)) {
        reached = reached.stream().flatMap(parent -> parent.below(step).stream()).toList();
      }
      for (Checklist element : reached) {
        element.rule = given;
        element.values = allowed;
      }
    }
    return this;
  }

  private List<Checklist> below(String names) {
    return List.of(names.split(",")).stream()
        .map(name -> children.computeIfAbsent(name, _ -> new Checklist()))
        .toList();
  }

  /** Gives {@code faults} the path of each element that is not allowed, and the reason. */
  public void check(Element message, BiConsumer<String, String> faults) {
    for (Element child : message.children()) {
      Checklist listed = children.get(child.name());
      if (listed != null) {
        listed.checkListed(child, (below, why) -> faults.accept(child.name() + below, why));
      } else if (child.hasContent()) {
        String name = child.name();
        faults.accept(
            name.substring(0, Math.min(name.length(), MAX_NAME_LENGTH)),
            "may change what the message means, and a ledger cannot honour it");
      }
    }
  }

  private void checkListed(Element element, BiConsumer<String, String> faults) {
    if (rule == Rule.PASS_OVER) {
      return;
    }
    String text = element.text();
    if (rule == Rule.GROUP && !text.isEmpty()) {
      faults.accept("", Problems.quote(text) + ": expected elements here, not text");
    } else if (rule == Rule.ONLY && !values.contains(text)) {
      faults.accept(
          "", Problems.quote(text) + ": a ledger can honour only " + String.join(", ", values));
    }
    check(element, (path, why) -> faults.accept("/" + path, why));
  }
}

package org.tidewater.files.iso;

import java.util.ArrayList;
import java.util.List;

/**
 * A part of a message. An attribute is a child whose name starts with {@code @}.
 *
 * @param text its own text, without surrounding white space
 */
public record Element(String name, String text, List<Element> children) {
  /** The elements at a path such as {@code SttlmAmt/Amt/@Ccy}. */
  public List<Element> all(String path) {
    List<Element> found = new ArrayList<>(1);
    collect(path, 0, found);
    return found;
  }

  public List<String> texts(String path) {
    List<String> texts = new ArrayList<>(1);
    for (Element element : all(path)) {
      texts.add(element.text);
    }
    return texts;
  }

  /** Whether there is any text in it, at any depth. */
  public boolean hasContent() {
    return !text.isEmpty() || children.stream().anyMatch(Element::hasContent);
  }

  /** How many elements and attributes it is made of, itself included. */
  public int size() {
    int size = 1;
    for (Element child : children) {
      size += child.size();
    }
    return size;
  }

  private void collect(String path, int from, List<Element> found) {
    int slash = path.indexOf('/', from);
    int length = (slash < 0 ? path.length() : slash) - from;
    for (Element child : children) {
      if (child.name.length() == length && path.startsWith(child.name, from)) {
        if (slash < 0) {
          found.add(child);
        } else {
          child.collect(path, slash + 1, found);
        }
      }
    }
  }
}

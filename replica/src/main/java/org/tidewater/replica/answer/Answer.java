package org.tidewater.replica.answer;

/** The end of a write or a read. */
public sealed interface Answer<T> {
  record Ok<T>(T value) implements Answer<T> {}

  record Failed<T>(Failure failure) implements Answer<T> {}
}

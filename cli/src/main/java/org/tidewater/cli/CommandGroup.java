package org.tidewater.cli;

import java.util.List;

/**
 * Commands under one heading of {@code --help}. Another jar adds its own by offering one as a
 * {@linkplain java.util.ServiceLoader service}.
 */
public interface CommandGroup {
  String heading();

  List<Class<?>> commands();
}

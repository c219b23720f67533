package org.tidewater.server.node;

import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.tidewater.server.config.RunningRules;
import org.tidewater.server.upgrade.Releases;

/**
 * Another release in this process, behind a class loader of its own. The two share only the JDK,
 * and meet only in {@link NodeMain#rehearse} and {@link NodeMain#takeOver}.
 */
final class OtherRelease {
  private final String rules;
  private final ClassLoader loader;

  OtherRelease(Releases releases, String rules) throws IOException {
    this.rules = rules;
    Path jar = releases.jarOf(rules);
    if (!releases.has(rules) || !RunningRules.ofJar(jar).toString().equals(rules)) {
      throw new IOException(jar + " is missing, or is another release's; stage it again");
    }
    loader =
        new URLClassLoader(
            rules, new URL[] {jar.toUri().toURL()}, ClassLoader.getPlatformClassLoader());
    keepLoaded(loader);
  }

  String rules() {
    return rules;
  }

  void rehearse(Path configFile) throws IOException {
    var _ = call("rehearse", new Class<?>[] {Path.class}, configFile);
  }

  /** The next step of {@link NodeMain#run}. It holds nothing of this release's books. */
  Callable<?> takingOver(Path configFile, Set<String> unbroken, boolean synced) {
    return () ->
        call(
            "takeOver",
            new Class<?>[] {Path.class, Set.class, boolean.class},
            configFile,
            unbroken,
            synced);
  }

  private @Nullable Object call(String method, Class<?>[] types, Object... arguments)
      throws IOException {
    // The threads that it starts inherit this, and its libraries find their parts by it.
    Thread.currentThread().setContextClassLoader(loader);
    try {
      return loader
          .loadClass(NodeMain.class.getName())
          .getMethod(method, types)
          .invoke(null, arguments);
    } catch (InvocationTargetException e) {
      throw e.getCause() instanceof IOException own ? own : new IOException(e.getCause());
    } catch (ReflectiveOperationException | LinkageError e) {
      throw new IOException("the release " + rules + " cannot run in this process: " + e, e);
    }
  }

  /**
   * When a loader is collected, Netty's native library unbinds its methods by their classes' names,
   * and so from the release that is serving.
   */
  static void keepLoaded(ClassLoader ofARelease) {
    Thread anchor = new Thread();
    anchor.setContextClassLoader(ofARelease);
    Runtime.getRuntime().addShutdownHook(anchor);
  }
}

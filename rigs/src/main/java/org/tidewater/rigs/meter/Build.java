package org.tidewater.rigs.meter;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** One build's classes, with this build's meter laid over them, so that all are measured alike. */
final class Build extends URLClassLoader {
  private static final ClassLoader OWN = Build.class.getClassLoader();

  private Build(String name, List<Path> classPath) throws IOException {
    super(name, urls(classPath), getPlatformClassLoader());
  }

  /** A fresh copy of the running one, which is then loaded just as its rivals are. */
  static Build own() throws IOException {
    String classPath = System.getProperty("java.class.path");
    return new Build(
        "this build",
        Pattern.compile(File.pathSeparator).splitAsStream(classPath).map(Path::of).toList());
  }

  /** Of an unpacked release, or of a checkout as it was last built. */
  static Build in(Path folder) throws IOException {
    for (String jars : List.of("lib", "cli/target/launch")) {
      // Its manifest names the node's jar.
      Path jar = folder.resolve(jars).resolve("tidewater-rigs.jar");
      if (Files.isRegularFile(jar)) {
        return new Build(folder.toString(), List.of(jar));
      }
    }
    throw new IOException(
        folder
            + " has no tidewater-rigs.jar; name an unpacked release from 0.5.0 on,"
            + " or a checkout in which ./tidewater has run");
  }

  private static URL[] urls(List<Path> paths) throws IOException {
    List<URL> urls = new ArrayList<>();
    for (Path path : paths) {
      urls.add(path.toUri().toURL());
    }
    return urls.toArray(URL[]::new);
  }

  /** Makes this build's copy of that class, by its one public constructor. */
  Contestant enter(Class<? extends Contestant> type, Object... arguments) throws IOException {
    try {
      return (Contestant) loadClass(type.getName()).getConstructors()[0].newInstance(arguments);
    } catch (ReflectiveOperationException e) {
      Throwable cause = e.getCause() == null ? e : e.getCause();
      throw new IOException(getName() + " cannot start: " + cause, cause);
    }
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    if (name.equals(Contestant.class.getName())) {
      return Contestant.class;
    }
    if (!name.startsWith(Build.class.getPackageName() + ".")) {
      return super.findClass(name);
    }
    try (InputStream in = OWN.getResourceAsStream(name.replace('.', '/') + ".class")) {
      if (in == null) {
        throw new ClassNotFoundException(name);
      }
      byte[] bytes = in.readAllBytes();
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }
}

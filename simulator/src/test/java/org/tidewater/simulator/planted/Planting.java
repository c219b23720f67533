package org.tidewater.simulator.planted;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.Instruction;
import java.lang.constant.ConstantDescs;
import java.lang.instrument.ClassDefinition;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * A bug's classes, in force until it is closed. Most of a seed's cost in a new JVM is the JIT
 * compiler's, so they take the place of the running ones. The JVM allows that for the bodies of
 * methods. Any other change gets a class loader of its own, which is as slow as a new JVM.
 */
public final class Planting implements AutoCloseable {
  private static final ClassLoader RUNNING = ClassLoader.getSystemClassLoader();
  private static Instrumentation jvm;

  private final ClassLoader loader;
  private final List<ClassDefinition> originals;

  private Planting(ClassLoader loader, List<ClassDefinition> originals) {
    this.loader = loader;
    this.originals = originals;
  }

  /** Called by the JVM, whose agent this is. */
  public static void premain(String options, Instrumentation instrumentation) {
    jvm = instrumentation;
  }

  static Planting of(Path classes) throws IOException, UnmodifiableClassException {
    try {
      return new Planting(RUNNING, swapIn(classes));
    } catch (ClassNotFoundException | UnsupportedOperationException _) {
      List<URL> path = new ArrayList<>(List.of(classes.toUri().toURL()));
      for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
        path.add(Path.of(entry).toUri().toURL());
      }
      ClassLoader platform = ClassLoader.getPlatformClassLoader();
      return new Planting(new URLClassLoader(path.toArray(URL[]::new), platform), List.of());
    }
  }

  /** Its classes have the bug. */
  ClassLoader loader() {
    return loader;
  }

  boolean isSlow() {
    return !loader.equals(RUNNING);
  }

  @Override
  public void close() throws ClassNotFoundException, UnmodifiableClassException {
    jvm.redefineClasses(originals.toArray(ClassDefinition[]::new));
  }

  /** Changes all or none, and returns what was there. */
  private static List<ClassDefinition> swapIn(Path classes)
      throws IOException, ClassNotFoundException, UnmodifiableClassException {
    List<ClassDefinition> originals = new ArrayList<>();
    List<ClassDefinition> patched = new ArrayList<>();
    try (Stream<Path> files = Files.walk(classes)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        String resource = classes.relativize(file).toString();
        Class<?> type = Class.forName(resource.replace(".class", "").replace('/', '.'));
        byte[] after = Files.readAllBytes(file);
        byte[] before;
        try (InputStream in = RUNNING.getResourceAsStream(resource)) {
          before = in.readAllBytes();
        }
        if (!initialiser(before).equals(initialiser(after))) {
          throw new UnsupportedOperationException("its constants have been set already");
        }
        if (!Arrays.equals(before, after)) {
          originals.add(new ClassDefinition(type, before));
          patched.add(new ClassDefinition(type, after));
        }
      }
    }
    jvm.redefineClasses(patched.toArray(ClassDefinition[]::new));
    return originals;
  }

  private static List<String> initialiser(byte[] classFile) {
    return ClassFile.of().parse(classFile).methods().stream()
        .filter(method -> method.methodName().equalsString(ConstantDescs.CLASS_INIT_NAME))
        .flatMap(method -> method.code().orElseThrow().elementStream())
        .filter(Instruction.class::isInstance)
        .map(Object::toString)
        .toList();
  }
}

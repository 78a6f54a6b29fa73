package io.puffinwal.testkit;

import java.io.IOException;
import java.net.JarURLConnection;
import java.net.URL;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.jar.JarEntry;
import java.util.regex.Pattern;

/**
 * Loads and verifies the nodes' classes in parallel with a JVM's first start, which would otherwise
 * do so one by one. It initializes none. See journal/testkit.md.
 */
final class ClassPreloader {
  private static final int THREAD_COUNT = 3;
  private static final Pattern NODE_CLASS_FILE =
      Pattern.compile(
          "io/puffinwal/testkit/shaded/((protocol|runtime|storage|server)/.*"
              + "|io/netty/(buffer|channel(/nio|/socket/nio)?|util/concurrent)/[^/]*)\\.class");
  private static final AtomicBoolean isStarted = new AtomicBoolean();

  private ClassPreloader() {}

  /** Does not wait. Has an effect only once, and only in the published jar. */
  static void startPreloading() throws IOException {
    URL url = Objects.requireNonNull(ClassPreloader.class.getResource("ClassPreloader.class"));
    if (!isStarted.getAndSet(true) && url.openConnection() instanceof JarURLConnection jar) {
      List<String> fileNames =
          jar.getJarFile().stream()
              .map(JarEntry::getName)
              .filter(NODE_CLASS_FILE.asMatchPredicate())
              .sorted()
              .toList();
      for (int index = 0; index < THREAD_COUNT; index++) {
        int firstIndex = index;
        Thread.ofPlatform()
            .daemon()
            .name("puffin-test-preloader")
            .start(() -> loadClasses(fileNames, firstIndex));
      }
    }
  }

  private static void loadClasses(List<String> fileNames, int firstIndex) {
    for (int index = firstIndex; index < fileNames.size(); index += THREAD_COUNT) {
      String className = fileNames.get(index).replace(".class", "").replace('/', '.');
      try {
        // Reflection links the class, which verifies it.
        var _ =
            Class.forName(className, false, ClassPreloader.class.getClassLoader())
                .getConstructors();
      } catch (ClassNotFoundException | LinkageError expected) {
        // Some unused classes refer to libraries that the jar omits.
      }
    }
  }
}

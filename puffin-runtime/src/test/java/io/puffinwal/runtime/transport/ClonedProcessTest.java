package io.puffinwal.runtime.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Field;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** Models two processes from one memory snapshot by an equal seed of the JDK's generators. */
class ClonedProcessTest {
  @Test
  void drawsDifferentIdentitiesInClones() throws Exception {
    assertThat(drawIdentityInClone()).isNotEqualTo(drawIdentityInClone());
  }

  private static long drawIdentityInClone() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--add-opens=java.base/java.util=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                ClonedProcessTest.class.getName())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    return process.inputReader().lines().mapToLong(Long::parseLong).findFirst().orElseThrow();
  }

  public static void main(String[] arguments) throws ReflectiveOperationException {
    Field seed = SplittableRandom.class.getDeclaredField("defaultGen");
    seed.setAccessible(true);
    ((AtomicLong) seed.get(null)).set(1);
    try (NettyRuntime runtime = NettyRuntime.start("clone", null, Throwable::printStackTrace)) {
      System.out.println(runtime.getRandom().nextLong());
    }
  }
}

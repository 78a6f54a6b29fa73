package io.puffinwal.cli;

import io.puffinwal.cli.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Gives each test a {@link CommandRunner}, and kills the cluster that the test starts with it. A
 * failed test keeps its directory.
 */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class CommandClusterFixture {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  CommandRunner runner;

  @BeforeEach
  void createRunner() {
    runner = new CommandRunner(directory);
  }

  @AfterEach
  void killCluster() throws IOException {
    openCluster().close();
  }

  final LocalCluster openCluster() throws IOException {
    return LocalCluster.open(directory.resolve("cluster"));
  }
}

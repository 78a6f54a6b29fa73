package io.puffinwal.cli.local;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Builds the command line that runs {@code puffin} in a new JVM with this JVM's class path. */
public final class JavaCommand {
  /** Named by string, because the root command depends on this package. */
  private static final String MAIN_CLASS = "io.puffinwal.cli.PuffinCommand";

  /** A file of JVM options in {@code conf/jvm}. */
  public enum Profile {
    /** Minimal startup time. */
    COMMAND("command.options"),
    /** Storage nodes, load generators and other processes that need low latency. */
    SERVER("server.options"),

    ZOOKEEPER("zookeeper.options");

    private final String fileName;

    Profile(String fileName) {
      this.fileName = fileName;
    }
  }

  private JavaCommand() {}

  /** Returns the command line for {@code puffin <arguments>}. */
  public static List<String> buildCommand(
      Profile profile, List<String> jvmOptions, List<String> arguments) {
    String home =
        Objects.requireNonNull(
            System.getProperty("puffin.home"),
            "system property puffin.home is not set; start this program with bin/puffin");
    var command = new ArrayList<String>();
    Path launcher =
        profile == Profile.SERVER
            ? Path.of(home, "bin", "java-server")
            : Path.of(System.getProperty("java.home"), "bin", "java");
    command.add(launcher.toString());
    command.add("@" + Path.of(home, "conf", "jvm", "common.options"));
    command.add("@" + Path.of(home, "conf", "jvm", profile.fileName));
    String archive = System.getProperty("puffin.serverArchive");
    if (profile == Profile.SERVER && archive != null) {
      command.add("-XX:SharedArchiveFile=" + archive);
    }
    command.addAll(jvmOptions);
    String extraOptions = System.getenv("PUFFIN_JAVA_OPTS");
    if (extraOptions != null && !extraOptions.isBlank()) {
      command.addAll(List.of(extraOptions.strip().split("\\s+", -1)));
    }
    command.addAll(
        List.of("-Dpuffin.home=" + home, "-cp", System.getProperty("java.class.path"), MAIN_CLASS));
    command.addAll(arguments);
    return command;
  }
}

package io.puffinwal.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.puffinwal.console.CommandException;
import io.puffinwal.console.ExitCodes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * Refuses arguments and variables that the JVM has changed. It decodes each invalid byte as U+FFFD,
 * so different names would address the same log, consumer or file.
 */
final class ArgumentEncoding {
  private static final int REPLACEMENT_CHARACTER = 0xfffd;

  private ArgumentEncoding() {}

  /**
   * Checks {@code arguments}, which are those of this process, and its {@code PUFFIN_} variables.
   */
  static void requireUtf8(String[] arguments) throws IOException {
    for (int index = 0; index < arguments.length; index++) {
      if (arguments[index].indexOf(REPLACEMENT_CHARACTER) >= 0) {
        List<String> entries = readEntries("cmdline");
        int entryIndex = entries.size() - arguments.length + index;
        requireEntry(arguments[index], entries.subList(entryIndex, entryIndex + 1));
      }
    }
    for (Map.Entry<String, String> variable : System.getenv().entrySet()) {
      if (variable.getKey().startsWith("PUFFIN_")
          && variable.getValue().indexOf(REPLACEMENT_CHARACTER) >= 0) {
        requireEntry(variable.getKey() + "=" + variable.getValue(), readEntries("environ"));
      }
    }
  }

  /** U+FFFD itself is valid in a name, so only the original bytes show a replacement. */
  private static void requireEntry(String text, List<String> entries) {
    if (!entries.contains(new String(text.getBytes(UTF_8), ISO_8859_1))) {
      throw new CommandException(
          ExitCodes.USAGE,
          "'%s' is not valid UTF-8; convert it, for example with iconv".formatted(text));
    }
  }

  /** Returns the NUL-terminated entries of a file in /proc/self, with one character per byte. */
  private static List<String> readEntries(String fileName) throws IOException {
    String text = Files.readString(Path.of("/proc/self", fileName), ISO_8859_1);
    List<String> entries = List.of(text.split("\0", -1));
    return entries.subList(0, entries.size() - 1);
  }
}

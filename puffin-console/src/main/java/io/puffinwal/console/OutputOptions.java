package io.puffinwal.console;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.util.Locale;
import java.util.function.Supplier;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code --output} flag. {@link ClientOptions} includes it. */
public class OutputOptions {
  enum Format {
    TABLE,
    JSON;

    /** The form that shell completion offers. */
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  @Spec private CommandSpec command;

  @Option(
      names = {"-o", "--output"},
      paramLabel = "table|json",
      defaultValue = "${env:PUFFIN_OUTPUT:-table}",
      description = "Result format. Default: $$PUFFIN_OUTPUT, else table.")
  private Format format;

  public final boolean isJson() {
    return format == Format.JSON;
  }

  /**
   * Prints {@code result} to stdout as one line of JSON, or else the string form of {@code
   * tableText}, such as a {@link Table}.
   */
  public final void printResult(Object result, Supplier<?> tableText) {
    PrintWriter stdout = command.commandLine().getOut();
    String text = isJson() ? formatJson(result) : tableText.get().toString();
    stdout.print(text.endsWith("\n") ? text : text + "\n");
    stdout.flush();
  }

  private static String formatJson(Object result) {
    try {
      return new ObjectMapper().writeValueAsString(result);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }
}

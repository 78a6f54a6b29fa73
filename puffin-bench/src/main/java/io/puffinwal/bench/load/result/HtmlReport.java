package io.puffinwal.bench.load.result;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Writes a self-contained page that plots latency and throughput over time. */
public final class HtmlReport {
  private HtmlReport() {}

  public static void writeReport(Path file, Summary summary, List<SecondSummary> seconds)
      throws IOException {
    // A "<" in a description or an error message could otherwise end the script element.
    String data =
        new ObjectMapper()
            .writeValueAsString(Map.of("summary", summary, "seconds", seconds))
            .replace("<", "\\u003c");
    try (InputStream template =
        Objects.requireNonNull(HtmlReport.class.getResourceAsStream("report.html"))) {
      Files.createDirectories(file.toAbsolutePath().resolve("..").normalize());
      Files.writeString(
          file, new String(template.readAllBytes(), UTF_8).replace("/*DATA*/null", data));
    }
  }
}

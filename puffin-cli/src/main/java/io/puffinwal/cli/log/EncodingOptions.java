package io.puffinwal.cli.log;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.puffinwal.client.LogRecord;
import io.puffinwal.console.CommandException;
import java.io.IOException;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --encoding} flag of the commands that append or print records. */
public final class EncodingOptions {
  @Option(
      names = "--encoding",
      paramLabel = "text|base64|hex",
      description =
          "How a line represents a record. Use base64 or hex for records that contain line feeds."
              + " Default: text, the bytes as they are, except that a read refuses such a record.")
  private @Nullable RecordEncoding encoding;

  RecordEncoding getEncoding() {
    return encoding == null ? RecordEncoding.TEXT : encoding;
  }

  /** Returns true if {@code payload} contains a line feed, and the user has chosen no encoding. */
  private boolean isAmbiguous(byte[] payload) {
    if (encoding == null) {
      for (byte value : payload) {
        if (value == '\n') {
          return true;
        }
      }
    }
    return false;
  }

  private static String formatBatchFields(LogRecord record) {
    return record.batchSize() == 1
        ? ""
        : ",\"batchIndex\":" + record.batchIndex() + ",\"batchSize\":" + record.batchSize();
  }

  /** Writes {@code record} as one line. */
  public void printRecord(String logName, LogRecord record, boolean isJson, OutputStream stdout)
      throws IOException {
    if (isJson) {
      String prefix =
          "{\"sequence\":"
              + record.sequence()
              + ",\"epoch\":"
              + record.epoch()
              + ",\"timestampMillis\":"
              + record.timestampMillis()
              + formatBatchFields(record)
              + ",\"payloadBase64\":\"";
      stdout.write(prefix.getBytes(US_ASCII));
      stdout.write(RecordEncoding.BASE64.encodeRecord(record.payload()));
      stdout.write("\"}".getBytes(US_ASCII));
    } else if (isAmbiguous(record.payload())) {
      stdout.flush();
      throw new CommandException(
          "the record contains a line feed, so it would print as several: log=%s sequence=%d. Pass --encoding base64 or hex, or --encoding text to print it as it is."
              .formatted(logName, record.sequence()));
    } else {
      stdout.write(getEncoding().encodeRecord(record.payload()));
    }
    stdout.write('\n');
  }
}

package io.puffinwal.cli.log;

import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Converts a sequence number, which is never negative. */
public final class SequenceConverter implements ITypeConverter<Long> {
  @Override
  public Long convert(String text) {
    try {
      long sequence = Long.parseLong(text);
      if (sequence >= 0) {
        return sequence;
      }
    } catch (NumberFormatException _) {
      // Reported below.
    }
    throw new TypeConversionException(
        "invalid sequence '%s': expected an integer from 0 to %d".formatted(text, Long.MAX_VALUE));
  }
}

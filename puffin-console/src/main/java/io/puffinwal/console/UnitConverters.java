package io.puffinwal.console;

import io.puffinwal.protocol.text.Units;
import java.time.Duration;
import java.util.function.Function;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Converters for flag values with units. */
public final class UnitConverters {
  private UnitConverters() {}

  /** Converts {@code 5s}. The root command registers it for every {@link Duration} flag. */
  public static final class TimeSpan implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
      return parseValue(text, Units::parseDuration);
    }
  }

  /** Converts {@code 8GiB} to a byte count. */
  public static final class ByteSize implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      return parseValue(text, Units::parseByteSize);
    }
  }

  /** Applies {@code parser}, and reports its {@link IllegalArgumentException} as a usage error. */
  public static <T> T parseValue(String text, Function<String, T> parser) {
    try {
      return parser.apply(text);
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }
}

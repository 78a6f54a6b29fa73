package io.puffinwal.bench.load.command;

import io.puffinwal.runtime.transport.Addresses;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Converts {@code HOST:PORT} to a resolved address. */
public final class AddressConverter implements ITypeConverter<InetSocketAddress> {
  @Override
  public InetSocketAddress convert(String text) {
    try {
      return Addresses.resolve(text);
    } catch (IllegalArgumentException | UnknownHostException exception) {
      throw new TypeConversionException(exception.getMessage());
    }
  }
}

package io.puffinwal.bench.load.command;

import java.net.InetSocketAddress;
import java.net.URI;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Converts {@code HOST:PORT} to a resolved address. */
public final class AddressConverter implements ITypeConverter<InetSocketAddress> {
  @Override
  public InetSocketAddress convert(String text) {
    URI uri = URI.create("tcp://" + text);
    if (uri.getHost() == null || uri.getPort() < 0) {
      throw new TypeConversionException("'%s' is not HOST:PORT".formatted(text));
    }
    var resolved = new InetSocketAddress(uri.getHost(), uri.getPort());
    if (resolved.isUnresolved()) {
      throw new TypeConversionException("unknown host '%s'".formatted(uri.getHost()));
    }
    return resolved;
  }
}

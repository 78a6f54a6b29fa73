package io.puffinwal.cli.admin;

import io.puffinwal.server.lifecycle.NodeRegistration;
import io.puffinwal.server.metadata.ClusterOperationException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Converts a node's ID, zone and address. */
public final class RegistrationConverter implements ITypeConverter<NodeRegistration> {
  public static final String SYNTAX = "ID=ZONE/HOST:PORT";

  private static final Pattern PATTERN = Pattern.compile("([^=]*)=([^/]*)/(.*)");

  @Override
  public NodeRegistration convert(String text) {
    Matcher matcher = PATTERN.matcher(text.strip());
    if (!matcher.matches()) {
      throw new TypeConversionException(
          "invalid node '%s': expected %s, such as a1=a/host-a1:7400".formatted(text, SYNTAX));
    }
    try {
      return new NodeRegistration(matcher.group(1), matcher.group(2), matcher.group(3));
    } catch (ClusterOperationException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }
}

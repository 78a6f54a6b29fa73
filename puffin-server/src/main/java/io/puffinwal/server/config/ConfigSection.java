package io.puffinwal.server.config;

import java.io.StringReader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;

/**
 * A YAML mapping, flattened to dotted keys, whose values remember where they came from. Scalars
 * stay text, so YAML's implicit types never change a value such as {@code 010} or {@code no}.
 */
final class ConfigSection {
  private static final String ENVIRONMENT_PREFIX = "PUFFIN_CONFIG_";

  /** Has {@code text} if it is a scalar, and otherwise {@code items}. */
  private record Value(String origin, @Nullable String text, List<Node> items) {}

  private final Path file;
  private final String origin;
  private final List<String> knownKeys;
  private final Map<String, Value> values = new LinkedHashMap<>();

  private ConfigSection(Path file, String origin, Node root, List<String> knownKeys) {
    this.file = file;
    this.origin = origin;
    this.knownKeys = knownKeys;
    addMapping("", root);
  }

  /** Parses {@code source}, refusing a key that is duplicated or not in {@code knownKeys}. */
  static ConfigSection parseSource(ConfigSource source, List<String> knownKeys) {
    Path file = source.file();
    Node root;
    try {
      root = new Yaml().compose(new StringReader(source.text()));
    } catch (YAMLException e) {
      throw new ConfigException(
          "%s is not valid YAML in UTF-8: %s".formatted(file, e.getMessage()));
    }
    if (root == null) {
      throw new ConfigException("configuration file %s is empty".formatted(file));
    }
    return new ConfigSection(file, file.toString(), root, knownKeys);
  }

  /** Overrides {@code storage.cacheSize} by {@code PUFFIN_CONFIG_STORAGE_CACHE_SIZE}, and so on. */
  void applyEnvironment(Map<String, String> environment) {
    Map<String, String> keyByVariable = new LinkedHashMap<>();
    for (String key : knownKeys) {
      String words = key.replaceAll("([A-Z])", "_$1").replace('.', '_');
      keyByVariable.put(ENVIRONMENT_PREFIX + words.toUpperCase(Locale.ROOT), key);
    }
    environment.forEach(
        (variable, text) -> {
          String key = keyByVariable.get(variable);
          if (key != null) {
            values.put(key, new Value("environment variable " + variable, text, List.of()));
          } else if (variable.startsWith(ENVIRONMENT_PREFIX)) {
            throw new ConfigException(
                "unknown environment variable %s; expected one of %s"
                    .formatted(variable, keyByVariable.keySet()));
          }
        });
  }

  boolean hasKey(String key) {
    return values.containsKey(key);
  }

  /** Returns true if any key below {@code prefix} is set. */
  boolean hasSection(String prefix) {
    return values.keySet().stream().anyMatch(key -> key.startsWith(prefix + "."));
  }

  /** Parses a scalar; {@code parser} throws IllegalArgumentException for a bad value. */
  <T> Optional<T> findValue(String key, Function<String, T> parser) {
    Value value = values.get(key);
    if (value == null) {
      return Optional.empty();
    }
    if (value.text == null) {
      throw createError(key, "expected a single value, not a list");
    }
    try {
      return Optional.of(parser.apply(value.text));
    } catch (IllegalArgumentException e) {
      throw createError(key, String.valueOf(e.getMessage()));
    }
  }

  <T> T getValue(String key, Function<String, T> parser) {
    return findValue(key, parser).orElseThrow(() -> createError(key, "this key is required"));
  }

  /** Returns a path; a relative one starts at the directory of the configuration file. */
  Path getPath(String key) {
    return getValue(key, text -> file.toAbsolutePath().resolveSibling(requireNotBlank(text)));
  }

  /** Returns the mappings in the list at {@code key}, each limited to {@code itemKeys}. */
  List<ConfigSection> getSections(String key, List<String> itemKeys) {
    Value value = values.get(key);
    List<ConfigSection> sections = new ArrayList<>();
    if (value != null) {
      if (value.text != null) {
        throw createError(key, "expected a list in the file, each item with the keys " + itemKeys);
      }
      for (Node item : value.items) {
        sections.add(new ConfigSection(file, formatOrigin(item), item, itemKeys));
      }
    }
    return sections;
  }

  ConfigException createError(String key, String description) {
    Value value = values.get(key);
    return new ConfigException(
        "%s: %s: %s".formatted(value == null ? origin : value.origin, key, description));
  }

  static String requireNotBlank(String text) {
    if (text.isBlank()) {
      throw new IllegalArgumentException("the value must not be empty");
    }
    return text;
  }

  private void addMapping(String prefix, Node node) {
    List<String> expectedKeys = knownKeys.stream().filter(key -> key.startsWith(prefix)).toList();
    if (!(node instanceof MappingNode mapping)) {
      throw new ConfigException(
          "%s: expected 'key: value' lines for %s".formatted(formatOrigin(node), expectedKeys));
    }
    for (NodeTuple entry : mapping.getValue()) {
      String key = prefix + (entry.getKeyNode() instanceof ScalarNode name ? name.getValue() : "?");
      String keyOrigin = formatOrigin(entry.getKeyNode());
      if (knownKeys.contains(key)) {
        Value previous = values.put(key, createValue(key, keyOrigin, entry.getValueNode()));
        if (previous != null) {
          throw createError(key, "this key is also set at " + previous.origin);
        }
      } else if (knownKeys.stream().anyMatch(knownKey -> knownKey.startsWith(key + "."))) {
        addMapping(key + ".", entry.getValueNode());
      } else {
        throw new ConfigException(
            "%s: unknown key '%s'; expected one of %s".formatted(keyOrigin, key, expectedKeys));
      }
    }
  }

  private static Value createValue(String key, String origin, Node node) {
    return switch (node) {
      case ScalarNode scalar when scalar.isPlain() && scalar.getValue().isEmpty() ->
          throw new ConfigException("%s: %s: the value is missing".formatted(origin, key));
      case ScalarNode scalar -> new Value(origin, scalar.getValue(), List.of());
      case SequenceNode sequence -> new Value(origin, null, sequence.getValue());
      default ->
          throw new ConfigException(
              "%s: %s: expected a value or a list, not nested keys".formatted(origin, key));
    };
  }

  private String formatOrigin(Node node) {
    return file + ":" + (node.getStartMark().getLine() + 1);
  }
}

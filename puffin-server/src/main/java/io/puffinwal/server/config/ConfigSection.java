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
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.DumperOptions.FlowStyle;
import org.yaml.snakeyaml.DumperOptions.ScalarStyle;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.events.DocumentEndEvent;
import org.yaml.snakeyaml.events.Event;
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

  /** Bounds the heap that the parsed file occupies. An access rule has eight events. */
  private static final int MAX_EVENT_COUNT = 200_000;

  /** Has {@code text} if it is a scalar, and otherwise {@code items}. */
  private record Value(
      String origin, @Nullable String text, List<Node> items, boolean isUnterminated) {}

  /**
   * How the file ends.
   *
   * @param index the number of code points before its trailing spaces
   * @param hasMarker true if it has YAML's document end marker
   */
  private record Ending(int index, boolean hasMarker) {}

  private final Path file;
  private final Ending ending;
  private final String origin;
  private final List<String> knownKeys;
  private final Map<String, Value> values = new LinkedHashMap<>();

  private ConfigSection(
      Path file, Ending ending, String origin, Node root, List<String> knownKeys) {
    this.file = file;
    this.ending = ending;
    this.origin = origin;
    this.knownKeys = knownKeys;
    addMapping("", root);
  }

  /** Parses {@code source}, refusing a key that is duplicated or not in {@code knownKeys}. */
  static ConfigSection parseSource(ConfigSource source, List<String> knownKeys) {
    return parseEntries(source, knownKeys, _ -> true);
  }

  /** Parses only the top-level {@code key}, so an error in any other key has no effect. */
  static ConfigSection parseKey(ConfigSource source, String key) {
    return parseEntries(
        source,
        List.of(key),
        entry -> entry.getKeyNode() instanceof ScalarNode name && name.getValue().equals(key));
  }

  private static ConfigSection parseEntries(
      ConfigSource source, List<String> knownKeys, Predicate<NodeTuple> entryFilter) {
    Path file = source.file();
    Ending ending;
    Node root;
    try {
      ending = scanDocument(source);
      root = new Yaml().compose(new StringReader(source.text()));
    } catch (YAMLException e) {
      throw new ConfigException(
          "%s is not valid YAML in UTF-8: %s".formatted(file, e.getMessage()));
    }
    if (root == null) {
      throw new ConfigException("configuration file %s is empty".formatted(file));
    }
    if (root instanceof MappingNode mapping) {
      mapping.setValue(mapping.getValue().stream().filter(entryFilter).toList());
    }
    return new ConfigSection(file, ending, file.toString(), root, knownKeys);
  }

  private static Ending scanDocument(ConfigSource source) {
    String text = source.text();
    int eventCount = 0;
    boolean hasMarker = false;
    for (Event event : new Yaml().parse(new StringReader(text))) {
      if (++eventCount > MAX_EVENT_COUNT) {
        throw new ConfigException(
            "%s is too large: the limit is %d keys and values"
                .formatted(source.file(), MAX_EVENT_COUNT));
      }
      hasMarker |= event instanceof DocumentEndEvent end && end.getExplicit();
    }
    int length = text.length();
    while (length > 0 && (text.charAt(length - 1) == ' ' || text.charAt(length - 1) == '\t')) {
      length--;
    }
    return new Ending(text.codePointCount(0, length), hasMarker);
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
            values.put(key, new Value("environment variable " + variable, text, List.of(), false));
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

  /** Returns true if the file ends with the line {@code ...}, which proves that it is complete. */
  boolean hasEndMarker() {
    return ending.hasMarker;
  }

  /**
   * Returns true if further text at the end of the file would continue the value of {@code key}.
   */
  boolean isUnterminated(String key) {
    Value value = values.get(key);
    return value != null && value.isUnterminated;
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

  /** Returns the key {@code logPrefix} of a list's item. */
  String getLogPrefix() {
    String logPrefix = getValue("logPrefix", text -> text);
    if (logPrefix.endsWith("*")) {
      throw createError(
          "logPrefix", "a prefix has no wildcards; remove the '*', and write \"\" for all logs");
    }
    return logPrefix;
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
        sections.add(new ConfigSection(file, ending, formatOrigin(item), item, itemKeys));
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

  private Value createValue(String key, String origin, Node node) {
    boolean isLast = node.getEndMark().getIndex() >= ending.index;
    return switch (node) {
      case ScalarNode scalar when scalar.isPlain() && scalar.getValue().isEmpty() ->
          throw new ConfigException("%s: %s: the value is missing".formatted(origin, key));
      case ScalarNode scalar ->
          new Value(origin, scalar.getValue(), List.of(), isLast && !isQuoted(scalar));
      case SequenceNode sequence ->
          new Value(
              origin,
              null,
              sequence.getValue(),
              isLast && sequence.getFlowStyle() != FlowStyle.FLOW);
      default ->
          throw new ConfigException(
              "%s: %s: expected a value or a list, not nested keys".formatted(origin, key));
    };
  }

  private static boolean isQuoted(ScalarNode scalar) {
    return scalar.getScalarStyle() == ScalarStyle.SINGLE_QUOTED
        || scalar.getScalarStyle() == ScalarStyle.DOUBLE_QUOTED;
  }

  private String formatOrigin(Node node) {
    return file + ":" + (node.getStartMark().getLine() + 1);
  }
}

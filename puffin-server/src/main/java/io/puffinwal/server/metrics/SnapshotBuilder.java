package io.puffinwal.server.metrics;

import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** Collects the values of one scrape. Names get the prefix {@code puffin_}. Not thread-safe. */
final class SnapshotBuilder {
  static final String PREFIX = "puffin_";

  private final List<MetricSnapshot> snapshots = new ArrayList<>();

  void addGauge(String name, String help, double value) {
    snapshots.add(
        GaugeSnapshot.builder()
            .name(PREFIX + name)
            .help(help)
            .dataPoint(GaugeDataPointSnapshot.builder().value(value).build())
            .build());
  }

  void addGauge(String name, String help, long value) {
    addGauge(name, help, (double) value);
  }

  /** Adds a gauge with the value 1, which queries join to other series for its label. */
  void addInfo(String name, String help, String label, String labelValue) {
    addGauges(name, help, label, Map.of(labelValue, 1.0), value -> value);
  }

  /** Adds a gauge with one series per key of {@code values}, whose number must be bounded. */
  <T> void addGauges(
      String name, String help, String label, Map<String, T> values, ToDoubleFunction<T> getValue) {
    GaugeSnapshot.Builder builder = GaugeSnapshot.builder().name(PREFIX + name).help(help);
    values.forEach(
        (key, value) ->
            builder.dataPoint(
                GaugeDataPointSnapshot.builder()
                    .labels(Labels.of(label, key))
                    .value(getValue.applyAsDouble(value))
                    .build()));
    snapshots.add(builder.build());
  }

  /** Adds a gauge with one series per constant of an enum, which bounds the label's values. */
  <T extends Enum<T>> void addGauges(
      String name, String help, String label, T[] constants, ToDoubleFunction<T> getValue) {
    addGauges(name, help, label, mapByLabel(constants), getValue);
  }

  void addCounter(String name, String help, double value) {
    snapshots.add(
        CounterSnapshot.builder()
            .name(PREFIX + name)
            .help(help)
            .dataPoint(CounterDataPointSnapshot.builder().value(value).build())
            .build());
  }

  void addCounter(String name, String help, long value) {
    addCounter(name, help, (double) value);
  }

  /** Adds a counter with one series per constant of an enum. */
  <T extends Enum<T>> void addCounters(
      String name, String help, String label, T[] constants, ToDoubleFunction<T> getValue) {
    addCounters(name, help, label, mapByLabel(constants), getValue);
  }

  /** Adds a counter with one series per key of {@code values}, whose number must be bounded. */
  <T> void addCounters(
      String name, String help, String label, Map<String, T> values, ToDoubleFunction<T> getValue) {
    CounterSnapshot.Builder builder = CounterSnapshot.builder().name(PREFIX + name).help(help);
    values.forEach(
        (key, value) ->
            builder.dataPoint(
                CounterDataPointSnapshot.builder()
                    .labels(Labels.of(label, key))
                    .value(getValue.applyAsDouble(value))
                    .build()));
    snapshots.add(builder.build());
  }

  void addSnapshot(MetricSnapshot snapshot) {
    snapshots.add(snapshot);
  }

  List<MetricSnapshot> getSnapshots() {
    return snapshots;
  }

  private static <T extends Enum<T>> Map<String, T> mapByLabel(T[] constants) {
    return Arrays.stream(constants)
        .collect(Collectors.toMap(SnapshotBuilder::formatLabel, constant -> constant));
  }

  static String formatLabel(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}

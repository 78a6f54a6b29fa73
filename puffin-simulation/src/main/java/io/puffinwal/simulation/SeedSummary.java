package io.puffinwal.simulation;

import io.puffinwal.simulation.fault.Fault;
import io.puffinwal.simulation.oracle.RarePath;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The totals of a set of seeds. Thread-safe. */
public final class SeedSummary {
  private final List<Simulation.Report> failures = new ArrayList<>();
  private final Map<RarePath, Long> seedCountByPath = new EnumMap<>(RarePath.class);
  private final Map<Fault, Long> seedCountByFault = new EnumMap<>(Fault.class);
  private long seedCount;
  private long eventCount;
  private Duration simulatedTime = Duration.ZERO;

  public synchronized void addReport(Simulation.Report report) {
    seedCount++;
    eventCount += report.eventCount();
    simulatedTime = simulatedTime.plus(report.simulatedTime());
    report
        .pathCounts()
        .forEach((path, count) -> seedCountByPath.merge(path, Math.min(1, count), Long::sum));
    report
        .faultCounts()
        .forEach((fault, count) -> seedCountByFault.merge(fault, Math.min(1, count), Long::sum));
    if (report.violation() != null) {
      failures.add(report);
    }
  }

  /** Returns the reports that have a violation, in the order of their seeds. */
  public synchronized List<Simulation.Report> listFailures() {
    return failures.stream().sorted(Comparator.comparingLong(Simulation.Report::seed)).toList();
  }

  public synchronized int getFailureCount() {
    return failures.size();
  }

  /** Returns the rare paths and the faults that no seed has reached. */
  public synchronized List<Enum<?>> listUnreached() {
    return Stream.<Enum<?>>concat(
            Arrays.stream(RarePath.values())
                .filter(path -> seedCountByPath.getOrDefault(path, 0L) == 0),
            Arrays.stream(Fault.values())
                .filter(fault -> seedCountByFault.getOrDefault(fault, 0L) == 0))
        .toList();
  }

  /** Prints, for each fault and rare path, the number of seeds that reached it. */
  public synchronized void printCoverage(PrintWriter out) {
    for (Fault fault : Fault.values()) {
      out.printf("fault %-32s %8d seeds%n", fault, seedCountByFault.getOrDefault(fault, 0L));
    }
    for (RarePath path : RarePath.values()) {
      out.printf("path  %-32s %8d seeds%n", path, seedCountByPath.getOrDefault(path, 0L));
    }
  }

  public synchronized String formatTotals() {
    return "seedCount=%d failureCount=%d eventCount=%d simulatedSeconds=%d"
        .formatted(seedCount, failures.size(), eventCount, simulatedTime.toSeconds());
  }

  @Override
  public synchronized String toString() {
    return formatTotals() + " unreached=" + listUnreached();
  }
}

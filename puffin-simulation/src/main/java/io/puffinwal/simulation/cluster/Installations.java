package io.puffinwal.simulation.cluster;

import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.runtime.RandomSource;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The release and the clock error of each machine, which its processes get at their start. */
public final class Installations {
  /** Runs the current code, but supports only the lowest feature level. */
  public static final Release OLD_RELEASE = new Release("old", Release.MIN_FEATURE_LEVEL);

  private final Map<Host, Release> releaseByHost = new HashMap<>();
  private final RandomSource random;
  private final long maxClockOffsetMillis;
  private double oldFraction;
  private @Nullable Duration maxControlTaskDuration;

  /** A new machine has the old release with the probability {@code oldFraction}. */
  public Installations(RandomSource random, double oldFraction, Duration maxClockOffset) {
    this.random = random;
    this.oldFraction = oldFraction;
    maxClockOffsetMillis = maxClockOffset.toMillis();
  }

  /** Returns machines with the current release and correct clocks. */
  public static Installations createCurrent() {
    return new Installations(new RandomSource(0), 0, Duration.ZERO);
  }

  /** Sets the release of the next process on {@code host}. */
  public void installRelease(Host host, Release release) {
    releaseByHost.put(host, release);
  }

  /** Gives all further machines the current release. */
  public void withdrawOldRelease() {
    oldFraction = 0;
  }

  /** See {@link SimulatedProcess#setControlTaskDuration}. It applies to further processes. */
  public Installations withMaxControlTaskDuration(Duration duration) {
    maxControlTaskDuration = duration;
    return this;
  }

  int getInitialFeatureLevel() {
    return (oldFraction > 0 ? OLD_RELEASE : Release.CURRENT).maxFeatureLevel();
  }

  void configureProcess(SimulatedProcess process) {
    process.setRelease(
        releaseByHost.computeIfAbsent(
            process.getHost(),
            host ->
                !host.name().equals("operator") && random.drawChance(oldFraction)
                    ? OLD_RELEASE
                    : Release.CURRENT));
    if (maxControlTaskDuration != null) {
      process.setControlTaskDuration(Duration.ofNanos(10_000), maxControlTaskDuration);
    }
    process.shiftWallClock(Duration.ofMillis(random.nextLong(maxClockOffsetMillis + 1)));
  }
}

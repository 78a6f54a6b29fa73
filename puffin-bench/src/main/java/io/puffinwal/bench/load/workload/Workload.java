package io.puffinwal.bench.load.workload;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import java.time.Duration;
import java.util.List;

/**
 * The contents of a workload file. Field names are the file's keys and initial values are its
 * defaults; workloads/reference.yaml describes each. Not modified once a run has started.
 */
public final class Workload {
  /** The record header plus one word of content derived from it. */
  public static final int MIN_RECORD_BYTES = 32;

  /** Two takeovers of one log are at least this far apart, so that they do not race. */
  public static final Duration MIN_TAKEOVER_SPACING = Duration.ofSeconds(2);

  public String description = "";
  public int logs = 40_000;
  public int rate = 200_000;
  public Duration duration = Duration.ofSeconds(20);
  public Duration warmUp = Duration.ofSeconds(5);
  public long seed = 1;
  public boolean closedLoop = false;
  public int maxInFlightPerLog = 64;
  public Duration schedulerInterval = Duration.ofNanos(200_000);
  public Duration shedTimeout = Duration.ofSeconds(10);
  public Duration drainTimeout = Duration.ofSeconds(30);

  /** The mean is 1,024 bytes. */
  public List<SizeRange> recordSizes =
      List.of(
          new SizeRange(128, 640, 70), new SizeRange(1024, 2560, 25), new SizeRange(4096, 8192, 5));

  public List<RatePoint> rateCurve = List.of();
  public List<MassTakeover> massTakeovers = List.of();
  public Popularity popularity = new Popularity();
  public Bursts bursts = new Bursts();
  public Truncation truncation = new Truncation();
  public Tailing tailing = new Tailing();
  public Takeovers takeovers = new Takeovers();
  public Deploy deploy = new Deploy();
  public Group group = new Group();
  public Bulk bulk = new Bulk();
  public FinalCheck finalCheck = new FinalCheck();

  /** Record sizes drawn uniformly from {@code min} to {@code max} bytes, both inclusive. */
  public record SizeRange(
      @JsonProperty(required = true)
          @JsonDeserialize(using = WorkloadFile.SizeParser.class)
          @JsonSerialize(using = WorkloadFile.SizeFormatter.class)
          long min,
      @JsonProperty(required = true)
          @JsonDeserialize(using = WorkloadFile.SizeParser.class)
          @JsonSerialize(using = WorkloadFile.SizeFormatter.class)
          long max,
      @JsonProperty(required = true) double weight) {}

  /** The multiple of {@code rate} offered at one time; linear between points. */
  public record RatePoint(
      @JsonProperty(required = true) Duration at, @JsonProperty(required = true) double factor) {}

  /** How the rate is divided among logs. */
  public static final class Popularity {
    public double zipfExponent = 0.8;

    /** A window of 64 appends sustains 6,000 records/s up to a latency of 10.7 ms. */
    public int maxRatePerLog = 6_000;

    public double dormantFraction = 0;
  }

  /** Multiplies the rate by {@code factor} for the last {@code duration} of each period. */
  public static final class Bursts {
    public double factor = 1;
    public Duration period = Duration.ofSeconds(10);
    public Duration duration = Duration.ofSeconds(1);
  }

  /** Once per {@code interval}, each log drops the records older than {@code retention}. */
  public static final class Truncation {
    public double logFraction = 1;
    public Duration interval = Duration.ofSeconds(10);
    public Duration retention = Duration.ofSeconds(3);
  }

  /** Readers that follow logs from the start of the run. */
  public static final class Tailing {
    public double logFraction = 0;
    public boolean sameProcess = false;
  }

  /** When a new owner reads the retained records of its log. */
  public enum Replay {
    @JsonProperty("none")
    NONE,
    @JsonProperty("before-append")
    BEFORE_APPEND,
    @JsonProperty("background")
    BACKGROUND
  }

  /** Takeovers at a steady rate. */
  public static final class Takeovers {
    public double rate = 0;
    public double gracefulFraction = 0.5;
    public Duration handoverDelay = Duration.ofMillis(20);
    public Replay replay = Replay.BEFORE_APPEND;
  }

  /** A forced takeover of many logs at one time. */
  public static final class MassTakeover {
    public Duration at = Duration.ofSeconds(10);
    public double logFraction = 0;

    /** The zone whose writer processes stop, or -1 to take over {@link #logFraction} of logs. */
    public int lostZoneIndex = -1;

    public int zoneCount = 3;
    public int ambiguousRecords = 0;
    public Duration writerStopLead = Duration.ZERO;
    public Replay replay = Replay.BACKGROUND;

    /** From the order until the replays may start, which separates their cost from the opens'. */
    public Duration replayDelay = Duration.ZERO;
  }

  /**
   * Replaces each process with an even index by the next one, which is idle until then. The
   * replacements are spread evenly over {@code duration}; zero means no deploy.
   */
  public static final class Deploy {
    public Duration at = Duration.ofSeconds(5);
    public Duration duration = Duration.ZERO;

    /** The processes that stop without draining or closing their writers. */
    public double killedFraction = 0;

    /** The time over which a process that is not killed releases its logs. */
    public Duration spread = Duration.ZERO;

    /** How long before the release a prepared replacement starts its standbys; 0 for a cold one. */
    public Duration standbyLead = Duration.ZERO;

    public Replay replay = Replay.BACKGROUND;
  }

  /** Lets an owner group assign the logs, take their snapshots and truncate them. */
  public static final class Group {
    public boolean enabled = false;
    public boolean standbys = true;

    @JsonDeserialize(using = WorkloadFile.SizeParser.class)
    @JsonSerialize(using = WorkloadFile.SizeFormatter.class)
    public long snapshotInterval = 2 << 20;

    @JsonDeserialize(using = WorkloadFile.SizeParser.class)
    @JsonSerialize(using = WorkloadFile.SizeFormatter.class)
    public long stateSize = 64 << 10;

    /** In a deploy, how long before a process leaves the group its replacement starts. */
    public Duration joinLead = Duration.ofSeconds(5);

    public List<MemberFailure> failures = List.of();
  }

  /** Pauses or kills one process of a group, or all those of one of three zones. */
  public static final class MemberFailure {
    public Duration at = Duration.ofSeconds(10);
    public int processIndex = -1;
    public int zoneIndex = -1;

    /** Zero kills the processes. */
    public Duration pause = Duration.ZERO;
  }

  /** Gives the last {@code logs} logs their own record size and {@code rate} further records/s. */
  public static final class Bulk {
    public int logs = 0;
    public double rate = 25;

    @JsonDeserialize(using = WorkloadFile.SizeParser.class)
    @JsonSerialize(using = WorkloadFile.SizeFormatter.class)
    public long recordSize = 2 << 20;
  }

  /** The verification of retained records after the load has stopped. */
  public static final class FinalCheck {
    public double logFraction = 1;
    public int concurrency = 64;

    /** The limit for reading one log. */
    public Duration timeout = Duration.ofMinutes(5);
  }
}

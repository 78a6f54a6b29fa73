# Every key of a workload file, with its default, except that the description has none.
# Durations and sizes need units.
description: The default load. # Shown in the HTML report.
logs: 40000
rate: 200000 # Records per second over all processes.
duration: 20s # Whole seconds, like warmUp.
warmUp: 5s # With 2 s or more, it starts with a full garbage collection.
seed: 1 # Determines owners, takeovers and arrivals.
closedLoop: false # Ignores the rate and keeps each log's window full. Latency runs from the send.
maxInFlightPerLog: 64 # Later records wait in the generator.
shedTimeout: 10s # A record that has waited this long is shed.
drainTimeout: 30s # The wait for outstanding work after the run, and the limit for one close or deletion.
schedulerInterval: 200us # The least time between the generator's wake-ups. Half of it adds to latency.

# Sizes are uniform within a range, and at least 32 B. This mean is 1,024 B.
recordSizes:
  - {min: 128B, max: 640B, weight: 70}
  - {min: 1024B, max: 2560B, weight: 25}
  - {min: 4KiB, max: 8KiB, weight: 5}

popularity:
  zipfExponent: 0.8 # 0 is uniform.
  maxRatePerLog: 6000 # Caps the hottest logs without changing the total. If it cannot hold, rates are equal.
  dormantFraction: 0 # Logs that are opened and never written.

# A list of {at, factor} that multiplies the rate, linearly between the points.
rateCurve: []

# Multiplies the rate at the end of each period.
bursts: {factor: 1, period: 10s, duration: 1s}

# Once per interval, each of these logs drops the records that are older than the retention.
truncation: {logFraction: 1, interval: 10s, retention: 3s}

tailing:
  logFraction: 0 # Logs with a tailing reader.
  sameProcess: false # Puts the reader in the first owner's process instead of another.

# By a random other process. They pause for 2 s before a mass takeover.
takeovers:
  rate: 0 # Per second.
  gracefulFraction: 0.5 # The old owner drains and closes. In the others it is fenced.
  handoverDelay: 20ms # In a graceful takeover, from the old owner's stop to the open.
  replay: before-append # Or none, or background.

massTakeovers: []
#  - at: 10s # The time of the order.
#    logFraction: 0.3 # Takes over this share of the logs. Set either this or lostZoneIndex.
#    lostZoneIndex: 0 # Stops that zone's processes and takes over their logs. Contiguous processes form a zone.
#    zoneCount: 3
#    writerStopLead: 0s # How long before the order the old owners stop.
#    ambiguousRecords: 0 # Appends that each old owner has in flight as it stops.
#    replay: background
#    replayDelay: 0s # From the order until the replays start. With 0s, each starts when its log is open.

# Each even-numbered process is replaced by the next one, which is idle until then and continues its
# tails from their end. It needs an even process count, and excludes other takeovers.
deploy:
  at: 5s
  duration: 0s # The time over which all are replaced. With 0s there is no deploy.
  killedFraction: 0 # Processes that stop without draining. Their JVM stays up to report its acknowledgements.
  spread: 0s # The time over which any other process releases its logs.
  standbyLead: 0s # If positive, replacements warm up, and start their standbys this long before the release.
  replay: background

# An owner group assigns the logs, takes their snapshots and truncates them. Each log's state is
# verified. Of the keys above, truncation does not apply, and of deploy only at and duration.
group:
  enabled: false
  standbys: true
  snapshotInterval: 2MiB
  stateSize: 64KiB # Of each log.
  joinLead: 5s # In a deploy, a replacement starts this long before its predecessor leaves.
  # For example [{at: 10s, zoneIndex: 0, pause: 15s}, {at: 30s, processIndex: 4}]. The processes
  # are divided into three zones in contiguous blocks. Without a pause, they are killed.
  failures: []

# The last logs get only records of this size, at this total rate in addition to the other.
bulk: {logs: 0, rate: 25, recordSize: 2MiB}

finalCheck:
  logFraction: 1 # Logs that are read back after the run.
  concurrency: 64 # Logs that each process reads at once.
  timeout: 5m # For one log.

description: One 1 KiB append at a time.
logs: 1
closedLoop: true
maxInFlightPerLog: 1
duration: 10s
recordSizes:
  - {min: 1KiB, max: 1KiB, weight: 1}

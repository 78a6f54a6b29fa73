description: One log with 64 appends always in flight.
logs: 1
closedLoop: true
duration: 10s
truncation:
  interval: 1s
  retention: 1s

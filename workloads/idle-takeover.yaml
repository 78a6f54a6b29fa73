description: Forced takeovers of idle logs, timed through the first append.
logs: 2000
rate: 0
duration: 10s
warmUp: 10s
takeovers:
  rate: 100
  gracefulFraction: 0
  replay: none

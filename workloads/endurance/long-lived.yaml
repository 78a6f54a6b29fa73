description: Records that are truncated after 10 to 20 s; 5% of the logs never truncate.
logs: 4000
rate: 6000
duration: 160s
popularity:
  zipfExponent: 0
truncation:
  logFraction: 0.95
  interval: 10s
  retention: 10s

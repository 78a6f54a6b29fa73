description: 400,000 logs, of which 90% are dormant and 1% never truncate.
logs: 400000
rate: 200000
duration: 20s
popularity:
  dormantFraction: 0.9
truncation:
  logFraction: 0.99

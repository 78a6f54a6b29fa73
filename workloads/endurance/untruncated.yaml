description: Stores 10 GB in 40,000 logs.
logs: 40000
rate: 100000
duration: 100s
warmUp: 2s
truncation:
  logFraction: 0
finalCheck:
  logFraction: 0.001

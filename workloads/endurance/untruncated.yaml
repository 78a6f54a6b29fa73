description: Stores 9 GB in 40,000 logs.
logs: 40000
rate: 85000
duration: 100s
warmUp: 2s
truncation:
  logFraction: 0
finalCheck:
  logFraction: 0.001

description: Records of 1 MiB.
logs: 100
rate: 200
duration: 20s
recordSizes:
  - {min: 1MiB, max: 1MiB, weight: 1}

description: Records of 100 bytes.
logs: 40000
rate: 500000
duration: 20s
recordSizes:
  - {min: 100B, max: 100B, weight: 1}

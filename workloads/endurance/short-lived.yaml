description: Records that are truncated after 1 to 3 s.
logs: 4000
rate: 45000
duration: 210s
truncation:
  interval: 2s
  retention: 1s

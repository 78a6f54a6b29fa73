description: Records that are truncated after 1 to 3 s.
logs: 4000
rate: 60000
duration: 160s
truncation:
  interval: 2s
  retention: 1s

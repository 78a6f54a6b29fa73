# Needs three or more processes. Add group.failures or deploy to move logs.
description: The production load in an owner group, whose logs hold up to 60 s of records.
logs: 40000
rate: 1200000
duration: 60s
warmUp: 55s
popularity:
  maxRatePerLog: 3000
group:
  enabled: true

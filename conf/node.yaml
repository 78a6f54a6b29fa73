# A storage node. docs/reference/configuration.md describes every key.
requireEndMarker: true  # Keep this key first, and the line "..." last.
nodeId: a1
zone: a
listenAddress: 0.0.0.0:7400
advertisedAddress: a1.puffin.example.com:7400

admin:
  address: 0.0.0.0:7401

storage:
  directory: /var/lib/puffin/data
  capacity: 500GiB

zookeeper:
  connectString: zk-a.puffin.example.com:2181,zk-b.puffin.example.com:2181,zk-c.puffin.example.com:2181
  # secretFile: zookeeper.secret  # Required if the ensemble has other clients.
  tls:
    keyStoreFile: zookeeper-tls/puffin-node-a1.pem
    trustStoreFile: zookeeper-tls/ca.crt

tls:
  certificateFile: tls/puffin-node-a1.pem
  privateKeyFile: tls/puffin-node-a1.pem
  trustedCertificatesFile: tls/ca.crt

limits:
  - logPrefix: ""
    maxRetainedBytes: 100GiB

access:
  - principal: ledger
    right: write
    logPrefix: ledger/
  - principal: auditor
    right: read
    logPrefix: ledger/
  - principal: prometheus  # Any rule admits it to /metrics.
    right: read
    logPrefix: no-logs/
  - principal: operator
    right: admin
    logPrefix: ""
...

# `certificate issue` overwrote the authority's key

2027-01-09. Found by an independent tester (a model), commands part.

## How it showed

After `ca.crt` was moved to its holder, the next command replaced `ca.key` and exited with 0. Concurrent first calls could write a certificate that `ca.crt` did not verify.

## Cause

`CertificateAuthority.openOrCreate` tested only for `ca.crt`, without a lock.

## Fix

The authority is opened under a file lock, and a key without its certificate is an error. Keys are synced before their rename.
`PRINCIPAL.pem` had the same flaw. It is now replaced only if it holds no key, or if this authority issued it to that principal, which is the documented renewal.

## Test

`CertificateAuthorityTest`. No test covers the lock between processes.

## Cost

The directory has an empty `ca.lock`.

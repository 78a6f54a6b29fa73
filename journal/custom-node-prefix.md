# A custom `tls.nodePrincipalPrefix` locked out every client

2027-01-09. Found by an independent tester (a model), commands part.

## How it showed

The nodes became ready, and every command failed with `the server is not a node`.

## Cause

Clients check the prefix of a node's common name, and had no way to set it.

## Fix

`PuffinClientBuilder.setNodePrincipalPrefix`, and `--tls-node-prefix` for commands. A client cannot learn the prefix from the server, because the prefix is what authenticates that server.

## Test

`NodePrefixIT`.

## Cost

Clients of 0.3.0 still accept only the default prefix.

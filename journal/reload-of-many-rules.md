# A reload of many rules stalled all appends

2027-01-09. Found by an independent tester (a model), commands part.

## How it showed

With 5,000 rules of one principal and 20 clients, adding a comment to the file stalled appends for 16 s.

## Cause

The event loop compared every rule of a principal with every other: once for the policy's digest, and once for each connection.

## Fix

The polling thread builds the policy, with each principal's rights and a `RuleIndex`, which finds an including rule by hash lookups. The loop compares each principal's rules once, in linear time. The digest is unchanged.

## Test

`RuleAccessPolicyTest.comparesManyRulesOfOnePrincipal`.

## Cost

A hash set of the rules.

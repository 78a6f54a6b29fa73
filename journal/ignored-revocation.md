# A revocation was ignored if the same edit put another key in doubt

2027-01-09. Found by an independent tester (a model), commands part.

## How it showed

One edit removed a tenant's rule, which was the last one, and its limit. Its appends still committed 30 s later. Health failed, but named only the limit.

## Cause

The reloader applied the rules of a refused file only if the limits were the reason, and only if the new list was not a beginning of the old one.
A missing `consumers.maxHeldShare` or `zookeeper.secretFile`, an unknown key, a bad value or a missing final line break delayed a revocation in the same way.

## Fix

For every refused file, the reloader parses `access` alone, and applies it if it is valid. If the file ends inside a value of the last rule, that rule grants only what the previous rules granted.

The tester proposed to skip the rules if their list is unterminated. That still ignores an edit that deletes the last rule and all of `limits`, which has the same bytes as a cut file.

A file that is not YAML, or whose `access` list is itself invalid or absent, states no rules, so the node keeps its own and health fails.

## Test

`ConfigReloaderTest.revokesLastRuleOfARefusedFile` and `narrowsLastRuleWithoutFinalLineBreak`.

## Cost

A file that stays cut between two rules for two polls now revokes the later rules even if `limits` was to follow. It already did so when `access` was the last key.

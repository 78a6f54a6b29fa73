# Two names that were not UTF-8 addressed one log

2027-01-09. Found by an independent tester (a model), commands part.

## How it showed

From a Latin-1 terminal, `log delete` of a log that was never created deleted another whose name differed in one accented letter.

## Cause

The JVM decodes each invalid byte of an argument as U+FFFD, which is valid in a name.

## Fix

If an argument or a `PUFFIN_` variable contains U+FFFD, `ArgumentEncoding` compares it with its bytes in `/proc/self`, and exits with 2 if they differ. That covers prefixes, consumer names and paths too.
Refusing U+FFFD itself would have made the logs that 0.3.0 created in this way unreachable.

## Test

`CommandLauncherTest.refusesOnlyBytesThatAreNotUtf8`.

## Cost

None for other arguments.

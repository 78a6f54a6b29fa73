# An import refused a file that was cut inside a line

Topic: recovery. Date: 2027-01-10. Result: An input that ends inside an object is a file without a trailer.

Seen by an independent tester of 0.4.0 (a model), as a lead of the operator tests.

## How it showed

`--accept-unverified` refused a cut file, although the manual offers it for that case.

## Cause

The parser's error preceded the check of the trailer.

## Fix

`ExportReader` omits an object if the parser fails after it has asked for bytes beyond the input. The parser's exception types cannot tell, because a cut literal is an ordinary syntax error.

## Test

`ExportFileTest.omitsTheLineInsideWhichAnUnverifiedFileEnds` cuts a line at every byte.

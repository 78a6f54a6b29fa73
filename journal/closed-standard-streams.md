# With a closed stdin, `log append` committed a file of the JDK

2027-01-09. Found by an independent tester (a model), commands part.

## How it showed

`puffin log append NAME <&-` appended 944,555 records and exited with 0.

## Cause

The JVM opened its class image on the free descriptor 0. With stdout or stderr closed, output could likewise have reached a file or socket of the process.

## Fix

`bin/puffin` opens `/dev/null` on each closed standard descriptor: write-only for stdin and read-only for stdout, so that the command still fails when it uses them.

## Test

`CommandLauncherTest.leavesNoStandardDescriptorFreeForTheJvm`.

## Cost

None.

# The backup commands failed with a noexec temporary directory

Topic: operations. Date: 2027-01-10. Result: Fixed: the launcher loads zstd from the installation.

An independent tester of 0.4.0 (a model) found it: find 6 of the reports tests of 0.4.0, `backup-crashes-with-noexec-tmpdir`. Each command ended in `UnsatisfiedLinkError`.

**Cause.** zstd-jni extracts its library to the temporary directory.

**Fix.** The build unpacks the libraries to `lib/native`, and `bin/puffin` sets `ZstdNativePath`. A Java program that reads a backup sets that property itself.

**Test.** `bin/test-release` reads a backup with a temporary directory that does not exist. The script exits with 0.

The first version chose the library by `HOSTTYPE`, which tcsh exports with another value. A tester of the fix found that with `backup-fails-with-inherited-hosttype`. The launcher now calls `uname -m`, and the test sets that variable.

# With a closed standard output, `outputs --state` skipped rounds

Status: fixed

An independent model tester of wallets ran `outputs --state DIR >&-`. It exited with 0, and the next run printed none of the outputs.

**Cause.** Go's runtime opens the null device in place of a closed descriptor, so every write succeeded.

**Fix.** `outputs --state`, `encrypt` and `issuer authorize` fail if standard output is the null device, open for reading and writing. A shell's `>/dev/null` is write-only, and still works.
Other commands lose nothing when their output is discarded: `submit` keeps its receipts in the state file.

**Cost.** These three commands also refuse a parent process that opens the null device in that mode, such as Python's `subprocess.DEVNULL`.

**Test.** `TestOutputsStateRefusesAClosedStandardOutput`.

# After a second handover, the middle network's file stopped working

Status: fixed

**Found by** an independent model tester of the clients. With the operators of the first two networks stopped, `submit --successor` and `lookup --mirror` exited with 3. For `submit`, 0.3.0 had succeeded.
With URLs that were reused twice, the first network's file failed too.

**Cause.** A client asked only its own network's operators for the file of a predecessor. At a reused URL it looked for the successor's file in two places, but not among the predecessors.

**Fix.** It asks the latest known network first, then the earlier ones, and then the mirror. Both SDKs also try `/v1/predecessors` at a reused URL.

**Cost.** As for a successor, a mirror's copy of the file can name false addresses, which can hear a looked-up ID but cannot forge an answer.

**Tests.** `client/predecessor_test.go` and `sdk/typescript/test/client-handover.test.js`.

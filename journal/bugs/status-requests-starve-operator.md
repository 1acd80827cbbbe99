# Pipelined status requests starved an operator

Status: fixed

Found by an independent model tester of the core. With 12,000 busy connections of one address, the event loop waited for seconds in Go's run queue.

Every request, TLS handshake and ended long poll now yields the processor while it holds a slot: 16 for a client, and 256 in all. The other goroutines stay blocked. That costs one scheduler pass for each request, which is not measured.

Test: `fairness.TestBusyClientLeavesTheRunQueueShort`, which covers the limiter alone.

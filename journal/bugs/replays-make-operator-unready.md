# Replays made operators unready

Status: fixed

Found by an independent model tester of intake. Copies of 16,384 submissions, each in its own batch, opened as many ack collections, whose signatures delayed heartbeats.

Copies now share 128 open collections through a fair queue. A large replay may get 429, or be batched again, while it waits. Throughput is not measured.

Test: `admission.TestCopiesOpenABoundedNumberOfAckCollections`.

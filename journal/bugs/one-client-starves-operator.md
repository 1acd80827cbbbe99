# Small batch requests starved an operator and filled its memory

Status: fixed

Found by an independent model tester of intake. Thousands of requests of 1,024 short lines made an operator unready, or took 1.4 GiB if their replies stayed unread. Only the bytes of a body were charged.

Each line now costs as much as a valid one. Parsing, encoding and compression take a slot of their client, and the compressor is released before the write. The effect on throughput is not measured.

Test: `api.TestShortBatchLinesCostAsMuchAsValidOnes`.

# Partial cuts gave a false `no_quorum`

Status: fixed

An independent model tester of intake cut 7 of 36 links. Five operators stayed fully connected, but only one was ready.

The failure detector and `petrel status` each searched greedily for connected operators. Both now use `machine.FindLargestClique`, which is exact for up to 19. It stops branching after 1,024 branches, so a larger roster may still get too low a margin. Its time was not measured.

Tests: `TestLargestCliqueMatchesExhaustiveSearch` in `internal/machine`, `TestStatusFindsOnlyFullyConnectedQuorum` in `cmd/petrel`, and `TestOnlyFullyConnectedQuorumIsReady` in `internal/testing/simulation`.

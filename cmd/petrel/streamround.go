package main

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"sync"

	"github.com/spf13/cobra"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/payout"
	"petrel.example/petrel/client/transcript"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/failover"
	"petrel.example/petrel/protocol"
)

// streamRequest comes from sdk/typescript/src/node/native-verifier.ts, which checks the header chain and the issuers.
type streamRequest struct {
	Network          json.RawMessage       `json:"network"`
	Amendments       wire.Amendments       `json:"amendments"` // They can change the operators' addresses.
	Header           protocol.SignedHeader `json:"header"`
	Mirror           string                `json:"mirror"`
	Workers          []string              `json:"workers"`
	WorkerSecretPath string                `json:"worker_secret_path"`
}

// streamFailure is the last message after a failure.
type streamFailure struct {
	Type string `json:"type"`
	failureLine
	HasAbsentOperator bool `json:"has_absent_operator"`
}

func newStreamRoundCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "stream-round",
		Short:  "Verify one round for createNativeVerifier of the TypeScript package",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			var request streamRequest
			if _, err := readSDKRequest(command.InOrStdin(), &request); err != nil {
				return err
			}
			ctx, cancel := context.WithCancel(command.Context())
			go func() {
				defer cancel()
				io.Copy(io.Discard, command.InOrStdin()) // The input ends with the parent process.
			}()
			return streamRound(ctx, command, request)
		},
	}
}

// streamRound makes one attempt. The caller retries an outage, because it also follows the operators' addresses.
func streamRound(ctx context.Context, command *cobra.Command, request streamRequest) error {
	network, err := protocol.ParseNetwork(request.Network)
	if err != nil {
		return markUsageError(err)
	}
	pool, err := openPool(request.WorkerSecretPath, request.Workers)
	if err != nil {
		return err
	}
	stream := &roundStream{output: command.OutOrStdout(), header: request.Header.Header}
	writeWarning := func(err error) {
		stream.writeMessage(map[string]any{"type": "warning", "message": err.Error()}, nil) // The verdict fails too.
	}
	petrel := client.New(network,
		client.Options{Mirror: request.Mirror, VerifierPool: pool, AllowAnyIssuer: true, OnRetry: writeWarning})
	if err := cmp.Or(petrel.AdoptAmendments(&request.Amendments), petrel.VerifyHeader(request.Header)); err != nil {
		return markUsageError(err)
	}
	if err = petrel.ScanVerifiedRound(ctx, stream.header, transcript.Scan{Read: stream.writeRanges}); err == nil {
		return stream.writeMessage(map[string]any{"type": "valid", "header_hash": stream.header.Hash()}, nil)
	}
	failure := streamFailure{"failure", describeFailure(command, err), failover.HasAbsentOperator(err)}
	switch {
	case petrel.IsOutage(err):
		failure.Class = "outage"
	case petrel.IsPruned(err):
		failure.Class = "pruned"
	case failure.Class == "unavailable":
		failure.Class = "local"
	}
	return cmp.Or(stream.writeMessage(failure, nil), err)
}

// roundStream writes the messages of one round.
type roundStream struct {
	header    protocol.Header
	nextIndex int // A scan that follows an interrupted one continues here. Its lists have the same Merkle roots.
	mutex     sync.Mutex
	output    io.Writer
}

func (s *roundStream) writeRanges(ctx context.Context, lists transcript.Lists) error {
	for ; s.nextIndex < s.header.InputCount; s.nextIndex += payout.RangeSize {
		inputIDs, payloads, err := lists.ReadRange(s.nextIndex, min(payout.RangeSize, s.header.InputCount-s.nextIndex))
		if err := cmp.Or(ctx.Err(), err); err != nil {
			return err
		}
		message := map[string]any{"type": "range", "first_index": s.nextIndex, "input_ids": inputIDs}
		if err := s.writeMessage(message, payloads); err != nil {
			return err
		}
	}
	return nil
}

func (s *roundStream) writeMessage(message any, payloads []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return writeSDKMessage(s.output, message, payloads)
}

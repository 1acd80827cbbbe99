package main

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"petrel.example/petrel/protocol"
)

func newStreamSignaturesCommand() *cobra.Command {
	return newSDKServerCommand("stream-signatures", "Check and sign submissions for NativeIssuer of the TypeScript package",
		signNextBatch)
}

// signNextBatch answers one request of sdk/typescript/src/node/native-issuer.ts, which checks labels and issuers.
// The request's data is the key's seed and the submissions. The answer's is their signatures, with zeros for a failure.
func signNextBatch(_ context.Context, input io.Reader, output io.Writer) error {
	var request struct {
		NetworkID protocol.Hash `json:"network_id"`
		KeyID     protocol.Hash `json:"key_id"` // Absent for the first key.
	}
	data, err := readSDKRequest(input, &request)
	if err != nil {
		return err
	} else if len(data)%protocol.SubmissionSize != ed25519.SeedSize {
		return newUsageError("the request has %d bytes of data, expected a seed and whole submissions", len(data))
	}
	var submissions, valid []*protocol.Submission
	for encoded := range slices.Chunk(data[ed25519.SeedSize:], protocol.SubmissionSize) {
		submissions = append(submissions, (*protocol.Submission)(encoded))
	}
	failures := map[int]string{}
	for index, err := range protocol.VerifySubmissionProofs(cmp.Or(request.KeyID, request.NetworkID), submissions) {
		if err == nil {
			valid = append(valid, submissions[index])
		} else {
			failures[index], *submissions[index] = err.Error(), protocol.Submission{}
		}
	}
	issuerKey := ed25519.NewKeyFromSeed(data[:ed25519.SeedSize])
	if err := protocol.AuthorizeSubmissions(request.NetworkID, valid, issuerKey); err != nil {
		return err
	}
	var signatures []byte
	for _, submission := range submissions {
		signatures = append(signatures, submission[protocol.SubmissionSize-ed25519.SignatureSize:]...)
	}
	return writeSDKMessage(output, map[string]any{"failures": failures}, signatures)
}

package main

import (
	"context"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"petrel.example/petrel/client/token"
	"petrel.example/petrel/protocol"
)

func newStreamTokensCommand() *cobra.Command {
	server := tokenServer{keysByText: map[string]*token.PrivateKeys{}}
	return newSDKServerCommand("stream-tokens", "Create and verify tokens for NativeTokenKeys of the TypeScript package",
		server.answerRequest)
}

// tokenServer answers sdk/typescript/src/node/native-token-keys.ts, which records the debits and the spent tokens.
type tokenServer struct {
	keysByText map[string]*token.PrivateKeys
}

// answerRequest evaluates a purchase, or else answers each payload in the request's data with a byte that is 1 if it is
// valid.
func (s tokenServer) answerRequest(ctx context.Context, input io.Reader, output io.Writer) error {
	var request struct {
		Keys     string // A key file with one epoch.
		Purchase *token.Purchase
	}
	data, err := readSDKRequest(input, &request)
	if err != nil {
		return err
	} else if len(data)%protocol.PayloadSize != 0 {
		return newUsageError("the request has %d bytes of data, expected whole payloads", len(data))
	} else if s.keysByText[request.Keys] == nil {
		if s.keysByText[request.Keys], err = token.ParsePrivateKeys([]byte(request.Keys)); err != nil {
			return err
		}
	}
	keys := s.keysByText[request.Keys]
	epochNumber := keys.ListEpochs()[0].Number
	if request.Purchase != nil {
		evaluation, err := keys.EvaluatePurchase(epochNumber, *request.Purchase)
		if err != nil {
			return err
		}
		return writeSDKMessage(output, evaluation, nil)
	}
	var tokens []token.Token
	for payload := range slices.Chunk(data, protocol.PayloadSize) {
		tokens = append(tokens, token.DecodePayload(protocol.Payload(payload)))
	}
	isValid, err := keys.VerifyTokens(ctx, epochNumber, tokens)
	if err != nil {
		return err
	}
	verdicts := make([]byte, len(tokens))
	for index := range verdicts {
		if isValid[index] {
			verdicts[index] = 1
		}
	}
	return writeSDKMessage(output, struct{}{}, verdicts)
}

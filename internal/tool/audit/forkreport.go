package audit

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"petrel.example/petrel/client"
	"petrel.example/petrel/internal/netview"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

// evidenceFork is the kind under which VerifyEvidence reports a fork.
const evidenceFork protocol.EvidenceKind = "fork"

const (
	// maxForkCount limits the distinct forks in one file, since each can cause a search for its network.
	maxForkCount = 64
	// maxObjectCount is above the number of events that fit in maxEvidenceFileSize.
	maxObjectCount = 100_000
)

// headerPair is the claim that two headers cannot be in one chain.
type headerPair [2]protocol.SignedHeader

// parseForkReports returns the distinct forks in the saved output of a command. A fork is a
// JSON object with two "headers", or two consecutive signed headers. Other output is ignored.
func parseForkReports(text []byte) (pairs []headerPair, err error) {
	objects, err := findJSONObjects(text)
	if err != nil {
		return nil, err
	}
	var headers []protocol.SignedHeader
	for _, object := range objects {
		var report struct {
			protocol.SignedHeader
			Headers []protocol.SignedHeader `json:"headers"`
		}
		var members map[string]json.RawMessage
		if json.Unmarshal(object, &members); members["headers"] == nil && members["previous_header_hash"] == nil {
			continue
		} else if err := json.Unmarshal(object, &report); err != nil {
			return nil, fmt.Errorf("fork report: %w", err)
		} else if members["headers"] == nil {
			report.Headers = []protocol.SignedHeader{report.SignedHeader}
		}
		headers = append(headers, report.Headers...)
	}
	if len(headers)%2 != 0 {
		return nil, errors.New("the fork report is incomplete: expected two signed headers")
	}
	isSeen := map[string]bool{}
	for i := 0; i < len(headers); i += 2 {
		if key := string(headers[i].Encode()) + string(headers[i+1].Encode()); !isSeen[key] {
			pairs, isSeen[key] = append(pairs, headerPair(headers[i:])), true
		}
	}
	if len(pairs) > maxForkCount {
		return nil, fmt.Errorf("%d fork reports, expected at most %d", len(pairs), maxForkCount)
	}
	return pairs, nil
}

// findJSONObjects returns the outermost well-formed JSON objects in text, in linear time.
func findJSONObjects(text []byte) (objects []json.RawMessage, err error) {
	for range maxObjectCount + 1 {
		start := bytes.IndexByte(text, '{')
		if start < 0 {
			return objects, nil
		}
		var object json.RawMessage
		err := json.NewDecoder(bytes.NewReader(text[start:])).Decode(&object)
		if syntaxError, isSyntaxError := errors.AsType[*json.SyntaxError](err); isSyntaxError {
			text = text[start+max(int(syntaxError.Offset)-1, 1):]
		} else if err != nil {
			return objects, nil
		} else {
			objects, text = append(objects, object), text[start+len(object):]
		}
	}
	return nil, fmt.Errorf("more than %d JSON objects", maxObjectCount)
}

// verifyFork returns the evidence if a quorum signed both headers, and they conflict.
// They can be of the network of source, or of a successor.
func verifyFork(ctx context.Context, source *client.Client, pair headerPair) (protocol.Evidence, error) {
	first, second := pair[0], pair[1]
	if first.Round > second.Round {
		first, second = second, first
	}
	newFailure := func(cause error) (protocol.Evidence, error) {
		return protocol.Evidence{}, &verify.Failure{Class: verify.ClassEvidence,
			Location: verify.Location{Round: second.Round}, Err: fmt.Errorf("%w: %w", protocol.ErrInvalidEvidence,
				cause)}
	}
	owner, err := source.FindNetwork(ctx, first.NetworkID)
	if err != nil {
		return protocol.Evidence{}, fmt.Errorf("the fork report is of another network, so pass that network's file: %w",
			err)
	} else if second.NetworkID != first.NetworkID {
		return newFailure(errors.New("the headers are of two networks"))
	}
	for i, header := range pair {
		if err := verifyOwnRoster(ctx, owner, header); errors.Is(err, client.ErrUnreachable) {
			return protocol.Evidence{}, err
		} else if err != nil {
			return newFailure(fmt.Errorf("header %d: %w", i+1, err))
		}
	}
	if netview.CheckHeaderPair(first, second) == nil {
		return newFailure(fmt.Errorf("the headers of rounds %d and %d can be in one chain", first.Round, second.Round))
	}
	return protocol.Evidence{Kind: evidenceFork, Round: second.Round}, nil
}

// verifyOwnRoster checks header under the roster that it names, which need not be that of its round: a retired
// roster that goes on signing has forked the network. It asks the operators for a roster that source does not know.
func verifyOwnRoster(ctx context.Context, source *client.Client, header protocol.SignedHeader) error {
	roster := netview.FindRosterByID(source.Network(), header.RosterID)
	if roster == nil {
		err := source.RefreshConfiguration(ctx)
		if roster = netview.FindRosterByID(source.Network(), header.RosterID); roster == nil {
			return fmt.Errorf("roster %s: %w", header.RosterID, cmp.Or(err, protocol.ErrWrongRoster))
		}
	}
	return header.Verify(struct{ protocol.Verifier }{roster}) // The wrapper selects no other roster.
}

package ceremony

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"fmt"
	"testing"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/protocol"
)

var testTime = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

func newTestParameters() protocol.Parameters {
	parameters := protocol.NewDefaultParameters()
	parameters.GenesisTime, parameters.OpenAdmission = testTime, true
	return parameters
}

// simulation passes frames between participants in an order that the test chooses.
type simulation struct {
	testing.TB
	participants []*participant
	// tamper, if set, may change each message on its way.
	tamper func(sender, recipient int, m *message)
}

func newSimulation(t testing.TB, operatorCount int) *simulation {
	s := &simulation{TB: t}
	proposal := &protocol.NetworkProposal{Parameters: newTestParameters()}
	for index := 1; index <= operatorCount; index++ {
		publicKey, identityKey, _ := ed25519.GenerateKey(nil)
		shareKey, _ := ecdh.X25519().GenerateKey(nil)
		host := fmt.Sprintf("mix%d.example", index)
		proposal.Operators = append(proposal.Operators, protocol.Operator{
			Index: index, Name: fmt.Sprint("mix", index), APIURL: "https://" + host, PeerAddress: host + ":7200",
			IdentityKey: protocol.PublicKey(publicKey), ShareKey: protocol.PublicKey(shareKey.PublicKey().Bytes()),
		})
		s.participants = append(s.participants, &participant{proposal: proposal, identityKey: identityKey, shareKey: shareKey})
	}
	for offset := range operatorCount {
		s.restartOperator(offset + 1)
	}
	return s
}

// restartOperator replaces a participant by one that keeps only its durable state.
func (s *simulation) restartOperator(operator int) {
	previous := s.participants[operator-1]
	p, err := newParticipant(previous.proposal, previous.identityKey, previous.shareKey)
	if err != nil {
		s.Fatal(err)
	}
	p.signedID, p.network, p.saveSignedID = previous.signedID, previous.network, func(protocol.Hash) error { return nil }
	s.participants[operator-1] = p
}

func (s *simulation) deliverState(sender, recipient int) {
	if sender == recipient {
		return
	}
	frame := s.participants[sender-1].encodeState(testTime)
	if s.tamper != nil {
		m, err := decodeMessage(frame, len(s.participants))
		if err != nil {
			s.Fatal(err)
		}
		s.tamper(sender, recipient, m)
		frame = machine.Encode(m)
	}
	s.participants[recipient-1].handleFrame(sender, frame, testTime)
}

// deliverUntil delivers between all pairs until isDone, or for more exchanges than a run needs.
func (s *simulation) deliverUntil(isDone func() bool) {
	count := len(s.participants)
	for i := 0; i < 8*count*count && !isDone(); i++ {
		s.deliverState(i/count%count+1, i%count+1)
	}
}

func (s *simulation) deliverAll() { s.deliverUntil(func() bool { return false }) }

// expectOneNetwork checks that all operators finished with the same valid file.
func (s *simulation) expectOneNetwork() *protocol.Network {
	s.Helper()
	first := s.participants[0].network
	for _, p := range s.participants {
		if p.network == nil || string(p.network.Encode()) != string(first.Encode()) {
			s.Fatalf("operator %d lacks the common network file in %s; failure: %v", p.self, p.describeStep(), p.failure)
		}
	}
	network, err := protocol.ParseNetwork(first.Encode())
	if err != nil {
		s.Fatal(err)
	}
	return network
}

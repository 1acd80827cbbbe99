package api

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"sync"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/internal/platform/textfile"
	"petrel.example/petrel/protocol"
)

// maxPredecessorSize is the size in bytes of the largest wire.Predecessor.
const maxPredecessorSize = 8 << 20

var errNoSuchPredecessor = wire.NewProblem(wire.CodeNotFound, "this network has no known predecessor with that ID")

// Handover is a verified wire.Predecessor.
type Handover struct {
	Network *protocol.Network // The network that hands over.
	Round   uint64            // Of the proof's header.
	// IsFinal says that the header is the network's last, so no better proof exists.
	IsFinal bool
	Text    []byte
	// RevokedIssuers are the keys that the network has revoked up to Round.
	RevokedIssuers []protocol.PublicKey
}

// NewHandover encodes the proof that consists of a verified header and the configuration that matches it,
// whose Network must know the roster changes.
func NewHandover(configuration *protocol.Configuration, header protocol.SignedHeader) (Handover, error) {
	amendments := wire.Amendments{Amendments: configuration.Amendments(header.Round), Header: &header,
		Rosters: configuration.Network().ListRosterChanges()}
	text, err := json.Marshal(wire.Predecessor{Network: configuration.Network().Encode(), Amendments: amendments})
	return Handover{configuration.Network(), header.Round, configuration.LatestSettings().IsAfterFinalRound(header.Round), text, configuration.ListRevokedIssuers()}, err
}

// parseHandover returns the proof in text if it shows that the predecessor of successor has handed over to it.
func parseHandover(text []byte, successor *protocol.Network) (Handover, error) {
	var document wire.Predecessor
	if err := json.Unmarshal(text, &document); err != nil || document.Header == nil {
		return Handover{}, errors.New("expected a JSON object with network, amendments and header")
	}
	network, err := protocol.ParseNetwork(document.Network)
	if err != nil {
		return Handover{}, err
	} else if network.ID != successor.Predecessor {
		return Handover{}, fmt.Errorf("network has the ID %s, expected %s", network.ID, successor.Predecessor)
	} else if network, err = network.ExtendRosters(document.Rosters); err != nil {
		return Handover{}, err
	} else if err := document.Header.Verify(network); err != nil {
		return Handover{}, fmt.Errorf("header: %w", err)
	}
	configuration, err := protocol.VerifyConfiguration(network, document.Amendments.Amendments, document.Header.Header)
	if err != nil {
		return Handover{}, err
	} else if configuration.LatestSettings().Successor != successor.ID {
		return Handover{}, fmt.Errorf("no amendment names the successor %s", successor.ID)
	} else if err := configuration.VerifyApprovals(network); err != nil {
		return Handover{}, err
	}
	return NewHandover(configuration, *document.Header)
}

func formatHandoverPath(directory string, networkID protocol.Hash) string {
	return filepath.Join(directory, networkID.String()+".json")
}

// LoadHandovers returns the unbroken chain of valid proofs in directory that leads to
// network, starting with that of its predecessor.
func LoadHandovers(directory string, network *protocol.Network) (handovers []Handover) {
	for !network.Predecessor.IsZero() {
		text, _ := textfile.ReadFile(formatHandoverPath(directory, network.Predecessor), maxPredecessorSize) // An unreadable file does not parse.
		handover, err := parseHandover(text, network)
		if err != nil {
			break
		}
		handovers, network = append(handovers, handover), handover.Network
	}
	return handovers
}

// handoverStore holds the proofs of Config.PredecessorDirectory. It is safe for concurrent use.
type handoverStore struct {
	directory string
	network   *protocol.Network

	mutex     sync.Mutex
	handovers []Handover // The result of LoadHandovers.
}

// findHandover returns the successor of the network with networkID, or nil if it is no known
// predecessor, and the stored proof, which can be zero. It requires s.mutex.
func (s *handoverStore) findHandover(networkID protocol.Hash) (successor *protocol.Network, stored Handover) {
	successor = s.network
	for _, handover := range s.handovers {
		if handover.Network.ID == networkID {
			return successor, handover
		}
		successor = handover.Network
	}
	if networkID.IsZero() || networkID != successor.Predecessor {
		return nil, Handover{}
	}
	return successor, Handover{}
}

// resolveHandover is findHandover for the network ID in the path of request.
func (s *handoverStore) resolveHandover(request *http.Request) (successor *protocol.Network, stored Handover, err error) {
	var networkID protocol.Hash
	if networkID.UnmarshalText([]byte(request.PathValue("network_id"))) != nil {
		return nil, stored, wire.NewProblem(wire.CodeInvalidRequest, "expected a network ID of 64 hexadecimal digits")
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if successor, stored = s.findHandover(networkID); successor == nil {
		err = errNoSuchPredecessor
	}
	return successor, stored, err
}

// saveHandover stores handover unless the stored proof is at least as recent.
func (s *handoverStore) saveHandover(handover Handover) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, stored := s.findHandover(handover.Network.ID); stored.Round >= handover.Round {
		return nil
	}
	if err := durable.MakeDirectory(s.directory, 0o755); err != nil {
		return err
	}
	if err := durable.WriteFile(formatHandoverPath(s.directory, handover.Network.ID), handover.Text, 0o644); err != nil {
		return err
	}
	s.handovers = LoadHandovers(s.directory, s.network)
	return nil
}

func (s *Server) servePredecessor(writer http.ResponseWriter, request *http.Request) error {
	_, stored, err := s.handovers.resolveHandover(request)
	if err != nil {
		return err
	} else if stored.Text == nil {
		return wire.NewProblem(wire.CodeNotFound, "this operator has not received the proof of that handover")
	}
	writeBody(writer, http.StatusOK, jsonContentType, stored.Text)
	return nil
}

// storePredecessor needs no authentication, because the proof is verified against the ID
// of the predecessor, which the ID of this network covers.
func (s *Server) storePredecessor(writer http.ResponseWriter, request *http.Request) error {
	successor, stored, err := s.handovers.resolveHandover(request)
	if err != nil {
		return err
	}
	return s.receiveDocument(writer, request, maxPredecessorSize, func(text []byte) error {
		if stored.IsFinal {
			return nil
		}
		handover, err := parseHandover(text, successor)
		if err != nil {
			return wire.NewProblem(wire.CodeInvalidRequest, "%v", err)
		}
		return s.handovers.saveHandover(handover)
	})
}

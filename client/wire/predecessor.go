package wire

import (
	"encoding/json"
	"strings"

	"petrel.example/petrel/protocol"
)

// Predecessor is the body of GET and PUT /v1/predecessors/{network_id}. It proves that
// an earlier network has handed over: one of its amendments names its successor.
type Predecessor struct {
	// Network is the earlier network's file. A client verifies with its own copy.
	Network json.RawMessage `json:"network"`
	Amendments
}

// FormatPredecessorURL returns the URL of the Predecessor with networkID at the operator with apiURL.
func FormatPredecessorURL(apiURL string, networkID protocol.Hash) string {
	return strings.TrimRight(apiURL, "/") + "/v1/predecessors/" + networkID.String()
}

package wire

import "petrel.example/petrel/protocol"

// The paths on which operators carry out a roster change. Clients need neither.
const (
	// RostersPath serves an Amendments document with the operator's latest roster change, also while it is recovering.
	RostersPath = "/v1/rosters"
	// RosterMessagesPath takes a RosterMessage.
	RosterMessagesPath = "/v1/roster-messages"
)

// RosterMessage has either a Frame with its Signature, or a Key.
type RosterMessage struct {
	// Frame is a message between two operators of the proposed roster.
	Frame     protocol.HexBytes  `json:"frame,omitempty"`
	Signature protocol.Signature `json:"signature,omitzero"`
	// Key is the fully approved roster key, for an operator of the present roster.
	Key *protocol.Amendment `json:"key,omitempty"`
}

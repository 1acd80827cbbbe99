package recovery

import (
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/protocol"
)

// CreateRosterRecords returns the records with which a machine starts in the roster of network.
// getRecord reads the operator's earlier store. hasApproval says that this store has seen the approval of the roster's
// key. Without that, or after a later loss, an earlier process may already have signed in the new roster.
func CreateRosterRecords(
	network *protocol.Network, hasApproval bool, getRecord func(key string) []byte,
) (map[string][]byte, error) {
	var earlier state
	var checkpoints checkpointRecord
	for key, record := range map[string]any{stateKey: &earlier, checkpointKey: &checkpoints} {
		if stored := getRecord(key); stored != nil {
			if err := machine.Decode(stored, record); err != nil {
				return nil, err
			}
		}
	}
	if !hasApproval || earlier.IsLost || earlier.TouchedRound >= network.GetFirstLabel() {
		return map[string][]byte{stateKey: machine.Encode(state{IsLost: true})}, nil
	}
	// A snapshot from after the approval gets here too, so the secret, the sequence and the boot ID stay.
	checkpoints.Peers, checkpoints.Received = 1<<network.OperatorCount()-1, make([]Checkpoint, network.OperatorCount()+1)
	return map[string][]byte{checkpointKey: machine.Encode(&checkpoints)}, nil
}

// CreateNewcomerCheckpoint returns the write by which a newcomer, which runs no Machine, can later detect a reboot
// since its approval of a roster key.
func CreateNewcomerCheckpoint(host Host) machine.Write {
	record := checkpointRecord{Secret: host.Secret, BootID: host.BootID}
	return machine.Write{Key: checkpointKey, Value: machine.Encode(&record)}
}

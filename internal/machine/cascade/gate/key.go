package gate

import (
	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// LockedKey holds the key of a share that peers may fetch, encrypted, before the gate
// opens. Only a List can unlock it. The zero value holds no key.
type LockedKey struct {
	stage  roundrecord.Stage
	list   protocol.Hash
	getKey func() decrypt.TransferKey // A function, so that no formatter or encoder can reach the key.
}

// LockKey locks the key of a share for stage. list is the hash of the file from which
// the share was computed, and is not copied from a peer's record.
func LockKey(key decrypt.TransferKey, stage roundrecord.Stage, list protocol.Hash) LockedKey {
	return LockedKey{stage, list, func() decrypt.TransferKey { return key }}
}

// UnlockKey returns the key in locked, if its share was computed from l.
func (l List) UnlockKey(locked LockedKey) (_ decrypt.TransferKey, isUnlocked bool) {
	if l == (List{}) || locked.stage != l.stage || locked.list != l.stage.OutputList {
		return decrypt.TransferKey{}, false
	}
	return locked.getKey(), true
}

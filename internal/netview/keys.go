package netview

import (
	"fmt"

	"petrel.example/petrel/protocol"
)

// epochKey is a later key of the network, with its encryptor once that has been needed.
type epochKey struct {
	joint     protocol.JointKey
	encryptor *protocol.Encryptor
}

// keepCommitments keeps those of candidates that keys names, which come from verified headers.
// No key comes from anywhere else: an approved key need not have been adopted. It requires v.mutex.
func (v *View) keepCommitments(keys protocol.KeySchedule, candidates []protocol.JointKey) {
	kept := map[protocol.Hash]*epochKey{}
	for _, epoch := range keys[max(len(keys)-maxKeptKeyCount, 0):] {
		if key := v.keys[epoch.ID]; key != nil {
			kept[epoch.ID] = key
		} else if joint, err := protocol.FindJointKey(v.network.ID, epoch.ID, candidates); err == nil {
			kept[epoch.ID] = &epochKey{joint: joint}
		}
	}
	v.keys = kept
}

// GetConfiguredState returns the configuration, and the round up to which a verified header shows it to be complete.
func (v *View) GetConfiguredState() (configuration *protocol.Configuration, configuredRound uint64) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.Configuration(), v.configuredRound.Load()
}

// maxKeptKeyCount covers the next key, the current one, and the one before.
const maxKeptKeyCount = 3

// IsKeyDetermined reports whether a verified header determines the key of label, or the network is not known to rotate.
func (v *View) IsKeyDetermined(label uint64) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return label <= v.configuredRound.Load()+protocol.KeyDelay || !v.Configuration().LatestSettings().HasKeyEpochs
}

// GetEncryptor returns the encryptor of the key of label, or of the latest key if label is not determined.
func (v *View) GetEncryptor(label uint64) (_ *protocol.Encryptor, err error) {
	if err := v.Headers.GetRosterFork(); err != nil {
		return nil, err
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	keyID := v.Configuration().Keys().Find(label).ID
	key := v.keys[keyID]
	switch {
	case keyID == v.network.ID:
		return v.getFirstEncryptor()
	case key == nil && keyID.IsZero():
		return nil, fmt.Errorf("%w: the key of label %d has been replaced", protocol.ErrUnknownKey, label)
	case key == nil:
		return nil, fmt.Errorf("%w: no operator has served key %s of label %d", protocol.ErrUnknownKey, keyID, label)
	case key.encryptor == nil:
		key.encryptor, err = protocol.NewEpochEncryptor(v.FindRoster(label), key.joint)
	}
	return key.encryptor, err
}

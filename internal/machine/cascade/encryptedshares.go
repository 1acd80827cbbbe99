package cascade

import (
	"slices"

	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/protocol"
)

// A default sharer sends its share encrypted while the chain is being verified, so that only the key
// has to travel once the gate opens. Plain shares serve the other sharers, and evidence.

// ShareKey decrypts the sender's EncryptedShareFile of a slice.
type ShareKey struct {
	Chain protocol.Hash
	Slice int
	Key   decrypt.TransferKey
}

// shareForms says which form of each operator's share of a slice this operator uses. The
// change to the plain form is final, so that no Status can restart a combination repeatedly.
type shareForms struct {
	keys         map[int]decrypt.TransferKey // By operator, for the encrypted form.
	plainSharers machine.OperatorSet
}

func (f *shareForms) usePlainShare(operator int) {
	f.plainSharers.Add(operator)
	delete(f.keys, operator)
}

func (f *shareForms) hasKey(operator int) bool {
	_, hasKey := f.keys[operator]
	return hasKey
}

// getShareFile returns the file from which a combination would now read the share of operator.
func (s *sliceRun) getShareFile(operator int) job.File {
	if s.hasKey(operator) {
		return s.getFile(job.EncryptedShareFile, operator)
	}
	return s.getFile(job.ShareFile, operator)
}

// listKeyReaders returns the operators that can use this operator's encrypted shares.
func (d *decryption) listKeyReaders() machine.OperatorSet {
	return selectOperators(d.env, func(operator int) bool {
		return !d.statuses.byPeer[operator].PlainSharers.Contains(d.env.Self)
	})
}

// requestShare downloads the share of operator, in the form that it has announced or is expected to announce.
func (d *decryption) requestShare(s *sliceRun, operator int) {
	file := s.getShareFile(operator)
	if !s.isShareAnnounced(operator) && !s.plainSharers.Contains(operator) && d.isShareExpected(s, operator) {
		file.Kind = job.EncryptedShareFile
	}
	d.downloads.requestFromProducer(file)
}

// planEncryptedShares requires that the chain's last list is held.
func (d *decryption) planEncryptedShares() {
	for _, s := range d.slices {
		if d.findEncryption(s) != nil || d.isDefaultSharer(s, d.env.Self) {
			d.planEncryption(s)
		}
	}
}

func (d *decryption) findEncryption(s *sliceRun) *task {
	return d.work.taskByKey[taskKey{kind: shareTask, file: s.getFile(job.EncryptedShareFile, d.env.Self)}]
}

func (d *decryption) planEncryption(s *sliceRun) {
	list, file := d.chain.getFile(job.ListFile), s.getFile(job.EncryptedShareFile, d.env.Self)
	d.work.planTask(taskKey{kind: shareTask, file: file}, func(t *task) job.Job {
		t.inputs, t.outputs = []job.File{list}, []job.File{file}
		d.work.offerFile(file, job.UrgencyShare, s.getCombiner())
		return job.EncryptShare{Task: t.Task, Last: d.chain.Stage, List: list, Slice: s.Slice, Output: file, IsUrgent: d.list != job.GatedList{}}
	})
}

// planOwnKey finishes an encrypted share of s that is still of use, and announces its key.
// It reports whether that replaces the plain share for the combiner.
func (d *decryption) planOwnKey(s *sliceRun) bool {
	encryption := d.findEncryption(s)
	if encryption == nil || !encryption.isDone() && s != d.extraSlice && !d.isDefaultSharer(s, d.env.Self) {
		return false
	}
	if d.planEncryption(s); !encryption.isDone() {
		return true
	}
	key, isUnlocked := d.list.UnlockKey(encryption.LockedKey)
	if isUnlocked {
		d.statuses.shareKeys = append(d.statuses.shareKeys, ShareKey{d.chain.id, s.index, key})
		d.timeline.record(EventShared, d.env.Self, d.chain.id)
	}
	return isUnlocked
}

// updateShareForms follows the keys that the operators announce for s.
func (d *decryption) updateShareForms(s *sliceRun) {
	for operator := 1; operator <= d.env.OperatorCount(); operator++ {
		announced := d.statuses.byPeer[operator].ShareKeys
		if operator == d.env.Self {
			announced = d.statuses.shareKeys
		}
		index := slices.IndexFunc(announced, func(key ShareKey) bool { return key.Slice == s.index && key.Chain == d.chain.id })
		key, hasKey := s.keys[operator]
		isWithdrawn := index < 0 && s.isRacing || index >= 0 && announced[index].Key != key
		switch {
		case !hasKey && index >= 0 && !s.plainSharers.Contains(operator):
			s.keys[operator] = announced[index].Key
		case hasKey && isWithdrawn && !d.work.isHeld(s.getShareFile(operator)):
			s.usePlainShare(operator) // The operator has lost the file, as in a restart.
		}
	}
}

package decryption

import (
	"slices"

	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/gossip"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/cascade/timeline"
	"petrel.example/petrel/internal/machine/cascade/workspace"
)

// A default sharer sends its share encrypted while the chain is being verified, so that only the key
// has to travel once the gate opens. Plain shares serve the other sharers, and evidence.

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
		return s.GetFile(job.EncryptedShareFile, operator)
	}
	return s.GetFile(job.ShareFile, operator)
}

// listKeyReaders returns the operators that can use this operator's encrypted shares.
func (d *Decryption) listKeyReaders() machine.OperatorSet {
	return d.Env.SelectOperators(func(operator int) bool {
		return !d.Statuses.GetStatus(operator).PlainSharers.Contains(d.Env.Self)
	})
}

// requestShare downloads the share of operator, in the form that it has announced or is expected to announce.
func (d *Decryption) requestShare(s *sliceRun, operator int) {
	file := s.getShareFile(operator)
	if !s.isShareAnnounced(operator) && !s.plainSharers.Contains(operator) && d.isShareExpected(s, operator) {
		file.Kind = job.EncryptedShareFile
	}
	d.Downloads.RequestFromProducer(file)
}

// PlanEncryptedShares requires that the chain's last list is held.
func (d *Decryption) PlanEncryptedShares() {
	for _, s := range d.slices {
		if d.findEncryption(s) != nil || d.isDefaultSharer(s, d.Env.Self) || d.isSharePrepared(s) {
			d.planEncryption(s)
		}
	}
	if d.chain.RowCount >= minIdleShareRowCount {
		PlanPreparedShares(d.Env, d.Work, d.chain.Order, d.chain.GetFile(job.ListFile))
	}
}

func (d *Decryption) findEncryption(s *sliceRun) *workspace.Task {
	return d.Work.FindTask(workspace.TaskKey{Kind: workspace.ShareTask,
		File: s.GetFile(job.EncryptedShareFile, d.Env.Self)})
}

func (d *Decryption) planEncryption(s *sliceRun) {
	list, file := d.chain.GetFile(job.ListFile), s.GetFile(job.EncryptedShareFile, d.Env.Self)
	d.Work.PlanTask(workspace.TaskKey{Kind: workspace.ShareTask, File: file}, func(t *workspace.Task) job.Job {
		t.Inputs, t.Outputs = []job.File{list}, []job.File{file}
		d.Work.OfferFile(file, job.UrgencyShare, s.GetCombiner())
		return job.EncryptShare{Task: t.Task, Last: d.chain.Stage, List: list, Slice: s.Slice, Output: file,
			IsUrgent: d.list != job.GatedList{}}
	})
}

// planOwnKey finishes an encrypted share of s that is still of use, and announces its key.
// It reports whether that replaces the plain share for the combiner.
func (d *Decryption) planOwnKey(s *sliceRun) bool {
	encryption := d.findEncryption(s)
	if encryption == nil || !encryption.IsDone() && s != d.extraSlice && !d.isDefaultSharer(s, d.Env.Self) {
		return false
	}
	d.planEncryption(s)
	if !encryption.IsDone() {
		return true
	}
	key, isUnlocked := d.list.UnlockKey(encryption.LockedKey)
	if isUnlocked {
		d.Statuses.AnnounceKey(gossip.ShareKey{Chain: d.chain.StageID, Slice: s.Index, Key: key})
		d.Timeline.Record(timeline.EventShared, d.Env.Self, d.chain.StageID)
	}
	return isUnlocked
}

// updateShareForms follows the keys that the operators announce for s.
func (d *Decryption) updateShareForms(s *sliceRun) {
	for operator := 1; operator <= d.Env.OperatorCount(); operator++ {
		announced := d.Statuses.ListKeys(operator)
		index := slices.IndexFunc(announced, func(key gossip.ShareKey) bool {
			return key.Slice == s.Index && key.Chain == d.chain.StageID
		})
		key, hasKey := s.keys[operator]
		isWithdrawn := index < 0 && s.isRacing || index >= 0 && announced[index].Key != key
		switch {
		case !hasKey && index >= 0 && !s.plainSharers.Contains(operator):
			s.keys[operator] = announced[index].Key
		case hasKey && isWithdrawn && !d.Work.IsHeld(s.getShareFile(operator)):
			s.usePlainShare(operator) // The operator has lost the file, as in a restart.
		}
	}
}

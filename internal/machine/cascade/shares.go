package cascade

import (
	"slices"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/roundrecord"
)

// planRequestedShares is the part of plan that peers can still need after publication.
func (d *decryption) planRequestedShares(list job.GatedList) {
	d.list = list
	for _, s := range d.slices {
		// No Status repeats the key after publication, so every requester gets the plain share.
		d.planRequestedShare(s, d.findEncryption(s).isDone(), 0)
	}
}

// offerShare gives priority only to the combiner's copy while this operator must still send the last list.
// Malicious operators could otherwise request every share, and so make that list late.
func (d *decryption) offerShare(s *sliceRun, kind job.FileKind, recipient int) {
	isSendingList := d.chain.Operator == d.env.Self &&
		newOperatorSet(d.chain.order...)&^d.unreachable&^newOperatorSet(d.statuses.listHolders(d.chain.getFile(job.ListFile), d.chain.OutputList, d.chain.order)...) != 0
	if !isSendingList || recipient == s.getCombiner() {
		d.work.offerFile(s.getFile(kind, d.env.Self), job.UrgencyShare, recipient)
	}
}

// planRequestedShare makes this operator's plain share of s if any operator needs it. The
// requests of keyReaders are answered by the encrypted share, if there is one.
func (d *decryption) planRequestedShare(s *sliceRun, hasEncryptedShare bool, keyReaders machine.OperatorSet) {
	file, recipients := s.getFile(job.ShareFile, d.env.Self), d.statuses.listRequesters(ShareRequest{d.chain.id, s.index})
	if hasEncryptedShare {
		for reader := range (newOperatorSet(recipients...) & keyReaders).All() {
			d.offerShare(s, job.EncryptedShareFile, reader)
		}
		recipients = slices.DeleteFunc(recipients, keyReaders.Contains)
	} else if d.isDefaultSharer(s, d.env.Self) {
		recipients = append(recipients, s.getCombiner())
	}
	for _, recipient := range recipients {
		d.offerShare(s, job.ShareFile, recipient)
	}
	// A share that has been started is finished, so that requests cannot repeat the work.
	if len(recipients) == 0 && !(s.sharers & s.plainSharers).Contains(d.env.Self) && d.work.fileByKey[file] == nil {
		return
	}
	created := d.work.planTask(taskKey{kind: shareTask, file: file}, func(t *task) job.Job {
		t.inputs, t.outputs = []job.File{d.list.GetFile()}, []job.File{file}
		return job.CreateShare{Task: t.Task, List: d.list, Slice: s.Slice, Output: file}
	})
	if created.isDone() && d.findShareRecord(s, d.env.Self) == nil {
		share := roundrecord.Share{Round: d.number, Chain: d.chain.id, Slice: s.Slice, Operator: d.env.Self, File: created.Hashes[0]}
		share.Signature = d.env.Keys.Sign(share.Statement())
		d.log.announceRecord(Record{Share: &share}, nil)
		d.timeline.record(EventShared, d.env.Self, d.chain.id)
	}
}

// findShareRecord returns the signed record of the share of operator that is held, or nil.
func (d *decryption) findShareRecord(s *sliceRun, operator int) *roundrecord.Share {
	hash := d.work.getHash(s.getFile(job.ShareFile, operator))
	for i := range s.shares {
		if s.shares[i].Operator == operator && s.shares[i].File == hash && !hash.IsZero() {
			return &s.shares[i]
		}
	}
	return nil
}

func (d *decryption) isDefaultSharer(s *sliceRun, operator int) bool {
	return d.defaultSharers.listSharers(d.chain.order, s.index).Contains(operator)
}

// isShareAnnounced reports whether operator has announced the key of an encrypted share, or a plain share.
func (s *sliceRun) isShareAnnounced(operator int) bool {
	return s.hasKey(operator) || slices.ContainsFunc(s.shares, func(share roundrecord.Share) bool { return share.Operator == operator })
}

package decryption

import (
	"slices"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/gossip"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/cascade/recordlog"
	"petrel.example/petrel/internal/machine/cascade/timeline"
	"petrel.example/petrel/internal/machine/cascade/workspace"
	"petrel.example/petrel/internal/roundrecord"
)

// PlanRequestedShares is the part of plan that peers can still need after publication.
func (d *Decryption) PlanRequestedShares(list job.GatedList) {
	d.list = list
	for _, s := range d.slices {
		// No Status repeats the key after publication, so every requester gets the plain share.
		d.planRequestedShare(s, d.findEncryption(s).IsDone(), 0)
	}
}

// offerShare gives priority only to the combiner's copy while this operator must still send the last list.
// Malicious operators could otherwise request every share, and so make that list late.
func (d *Decryption) offerShare(s *sliceRun, kind job.FileKind, recipient int) {
	isSendingList := false
	if c := d.chain; c.Operator == d.Env.Self {
		holders := machine.NewOperatorSet(d.Statuses.ListHolders(c.GetFile(job.ListFile), c.OutputList, c.Order)...)
		isSendingList = machine.NewOperatorSet(c.Order...)&^d.Silences.GetUnreachable()&^holders != 0
	}
	if !isSendingList || recipient == s.GetCombiner() {
		d.Work.OfferFile(s.GetFile(kind, d.Env.Self), job.UrgencyShare, recipient)
	}
}

// planRequestedShare makes this operator's plain share of s if any operator needs it. The
// requests of keyReaders are answered by the encrypted share, if there is one.
func (d *Decryption) planRequestedShare(s *sliceRun, hasEncryptedShare bool, keyReaders machine.OperatorSet) {
	file, recipients := s.GetFile(job.ShareFile, d.Env.Self),
		d.Statuses.ListRequesters(gossip.ShareRequest{Chain: d.chain.StageID, Slice: s.Index})
	if hasEncryptedShare {
		for reader := range (machine.NewOperatorSet(recipients...) & keyReaders).All() {
			d.offerShare(s, job.EncryptedShareFile, reader)
		}
		recipients = slices.DeleteFunc(recipients, keyReaders.Contains)
	} else if d.isDefaultSharer(s, d.Env.Self) {
		recipients = append(recipients, s.GetCombiner())
	}
	for _, recipient := range recipients {
		d.offerShare(s, job.ShareFile, recipient)
	}
	// A share that has been started is finished, so that requests cannot repeat the work.
	if len(recipients) == 0 && !(s.sharers & s.plainSharers).Contains(d.Env.Self) && d.Work.FindFile(file) == nil {
		return
	}
	created := d.Work.PlanTask(workspace.TaskKey{Kind: workspace.ShareTask, File: file}, func(t *workspace.Task) job.Job {
		t.Inputs, t.Outputs = []job.File{d.list.GetFile()}, []job.File{file}
		return job.CreateShare{Task: t.Task, List: d.list, Slice: s.Slice, Output: file}
	})
	if created.IsDone() && d.findShareRecord(s, d.Env.Self) == nil {
		share := roundrecord.Share{Round: d.chain.Round, Chain: d.chain.StageID, Slice: s.Slice, Operator: d.Env.Self,
			File: created.Hashes[0]}
		share.Signature = d.Env.Keys.Sign(share.Statement())
		d.Log.AnnounceRecord(recordlog.Record{Share: &share}, nil)
		d.Timeline.Record(timeline.EventShared, d.Env.Self, d.chain.StageID)
	}
}

// findShareRecord returns the signed record of the share of operator that is held, or nil.
func (d *Decryption) findShareRecord(s *sliceRun, operator int) *roundrecord.Share {
	hash := d.Work.GetHash(s.GetFile(job.ShareFile, operator))
	for i := range s.Shares {
		if s.Shares[i].Operator == operator && s.Shares[i].File == hash && !hash.IsZero() {
			return &s.Shares[i]
		}
	}
	return nil
}

// isShareAnnounced reports whether operator has announced the key of an encrypted share, or a plain share.
func (s *sliceRun) isShareAnnounced(operator int) bool {
	return s.hasKey(operator) || slices.ContainsFunc(s.Shares, func(share roundrecord.Share) bool {
		return share.Operator == operator
	})
}

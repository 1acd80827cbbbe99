package admission

import (
	"slices"
	"time"
	"weak"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/service/batchstore"
	"petrel.example/petrel/protocol"
)

// This file is what the coordinator does for the batcher of every process, and the batchHost of its own.

// screenIDs reserves nothing. An ID of a closed label never counts as known.
func (s *Service) screenIDs(labels []uint64, ids []protocol.SubmissionID) screening {
	current, result := s.getConditions(), screening{Labels: map[uint64]labelRoom{}}
	isOpen := map[uint64]bool{}
	for _, label := range labels {
		room := labelRoom{labelScreening: labelScreening{Problem: current.checkLabel(label)}}
		if room.Problem == nil {
			s.laneMutex.Lock()
			room, isOpen[label] = s.getRoom(current, label), true
			s.laneMutex.Unlock()
		}
		result.Labels[label] = room
	}
	for index, id := range ids {
		if isOpen[id.Label] && s.IsPending(id) {
			result.KnownIndexes = append(result.KnownIndexes, int32(index))
		}
	}
	return result
}

// getRoom needs laneMutex, and an open label.
func (s *Service) getRoom(current conditions, label uint64) labelRoom {
	s.deleteLanesBelow(current.window.ClosedRound)
	s.replaceExcessLane(label)
	room := labelRoom{ReservedCount: s.countReservedRows(current, label)}
	room.labelScreening = s.screenLabel(current, label, room.ReservedCount)
	room.TransitCapacity = s.getTransitCapacity(current, label)
	room.Issuers = s.getIssuerRooms(current, label, room.Capacity)
	room.DeliveryDelay = time.Duration(s.openLane(label).deliveryDelay.Load())
	if !s.hasBacklog(current, label) {
		ownCount, _ := s.index.countOwn(label)
		room.Quota = current.window.Configuration.Settings(label).MaxRoundSize - ownCount
	}
	return room
}

// appendParcel signs the next batch of a label and hands it to the machine. The input set removes an ID that
// another process has batched since this one's screening. With problemPaced, the parcel no longer fits its
// screening, and canWait says that it will once earlier batches have arrived.
func (s *Service) appendParcel(stored storedParcel) (batch *indexedBatch, problem *wire.Problem, canWait bool) {
	current, label, count := s.getConditions(), stored.Key.Label, len(stored.Body.IDs)/protocol.SubmissionIDSize
	if problem := current.checkLabel(label); problem != nil {
		return nil, problem, false
	}
	s.laneMutex.Lock()
	defer s.laneMutex.Unlock()
	room := s.getRoom(current, label)
	fitsCapacity := count-stored.copyCount <= room.Capacity && count <= room.Quota &&
		room.fitsShares(stored.Body.IssuerNumbers, stored.copyCount)
	if !fitsCapacity || count > room.TransitCapacity {
		return nil, problemPaced, fitsCapacity
	}
	signed := s.openLane(label).Append(s.config.Signer, count, stored.IDRoot, stored.Key.BodyHash)
	batch = newIndexedBatch(signed.Header, stored.Body.IDs, stored.Body.digests, stored.Body.IssuerNumbers)
	verified := storedBatch{Sender: s.config.Self, Batch: signed, Body: stored.Body}.newResult()
	if verified.IsOnWorkers {
		batch.isSynced, batch.signature = make(chan struct{}), signed.Signature
	} else {
		batch.tree, verified.Frame = weak.Make(stored.tree), machine.Encode(batchFrame{signed, stored.Body.data})
	}
	s.trackAcks(current, batch, stored.tree)
	s.config.Deliver(verified)
	return batch, nil, false
}

// newResult returns b for the machine, which stores a body without holders in the same commit as the header.
func (b storedBatch) newResult() intake.BatchVerified {
	verified := intake.BatchVerified{
		Sender: b.Sender, Batch: b.Batch, IDs: b.Body.IDs, Digests: b.Body.digests, IssuerNumbers: b.Body.IssuerNumbers,
		IsOnWorkers: b.Body.Holders != 0, IsUnordered: b.IsUnordered,
	}
	if !verified.IsOnWorkers {
		verified.BodyRecord = machine.Encode(b.Body.data)
	}
	return verified
}

func (s *Service) screenCandidates(candidates []*candidate) screening {
	ids := make([]protocol.SubmissionID, len(candidates))
	for index, c := range candidates {
		ids[index] = c.id
	}
	return s.screenIDs(listLabels(candidates), ids)
}

func (s *Service) findEntry(id protocol.SubmissionID) entry { return s.index.findEntry(id) }

func (s *Service) syncBodies([]batchstore.Body) (batchstore.Holders, error) { return 0, nil }

func (s *Service) submitParcel(p *parcel, _ time.Time) *wire.Problem {
	batch, problem, _ := s.appendParcel(p.storedParcel)
	for index := 0; index < len(p.candidates) && problem == nil; index++ {
		p.candidates[index].entry = entry{batch, index}
	}
	return problem
}

func (s *Service) reportBatches(batches []storedBatch) {
	size := 0
	for _, stored := range batches {
		verified := stored.newResult()
		s.config.Deliver(verified)
		size += len(verified.BodyRecord)
	}
	s.limitUnsyncedSize(size)
}

// limitUnsyncedSize takes the size of some delivered bodies, and waits for the disk after each maxUnsyncedSize.
func (s *Service) limitUnsyncedSize(size int) {
	if size > 0 && s.unsyncedSize.Add(int64(size)) >= maxUnsyncedSize {
		s.config.WaitForSync()
		s.unsyncedSize.Store(0)
	}
}

func (s *Service) reportInvalidBatch(invalid receivedBatch) {
	s.config.ReportEvidence(roundrecord.NewInvalidBatchEvidence(invalid.Batch), invalid.Body.data)
}

func listLabels(candidates []*candidate) []uint64 {
	labels := make([]uint64, len(candidates))
	for index, c := range candidates {
		labels[index] = c.id.Label
	}
	slices.Sort(labels)
	return slices.Compact(labels)
}

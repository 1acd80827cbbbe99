package simulator

import (
	"maps"
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade"
	"petrel.example/petrel/internal/machine/cascade/exclusion"
	"petrel.example/petrel/internal/machine/cascade/gossip"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/cascade/measurement"
	"petrel.example/petrel/internal/machine/cascade/recordlog"
	"petrel.example/petrel/internal/machine/cascade/workspace"
	"petrel.example/petrel/internal/machine/liveness"
	"petrel.example/petrel/internal/machine/machinetest"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// This file delays and alters the messages of the liars' replicas.

const claimInterval = 150 * time.Millisecond

// interceptMessage is a world.filterLink that replaces each message of a liar.
func (l *liarTactics) interceptMessage(sender, recipient int, message machine.Message) (isDelivered bool) {
	records, isRecords := message.(recordlog.Records)
	if isRecords {
		l.learnRecords(records)
	} else if status, isStatus := message.(gossip.Status); isStatus && status.FailedSources != l.failedSources[sender] {
		l.failedSources[sender] = status.FailedSources
		l.logf("operator %d has failed sources %09b", sender, status.FailedSources)
	}
	if l.findTactic("ignoreMessages", recipient, recipient, message.MessageKind()) != nil {
		return false
	} else if !l.members.Contains(sender) {
		return true
	}
	kind, p := message.MessageKind(), l.getNode(sender).process
	if report, isReport := message.(measurement.Report); isReport && report.Round == 0 {
		kind = gossip.Status{}.MessageKind() // Each Status repeats the baseline.
	}
	send := func(delay time.Duration, message machine.Message) {
		transmit := func() { p.transmit(l.getNode(recipient), event{message: message}) }
		if delay += l.findDelay("delayMessages", sender, recipient, kind) + l.findDelay("delayAgreement", sender, recipient, kind); delay > 0 {
			l.schedule(delay, transmit)
		} else {
			transmit()
		}
	}
	if status, isStatus := message.(gossip.Status); isStatus {
		l.statuses[sender] = status
	}
	if !isRecords {
		send(0, l.falsifyMessage(sender, recipient, message))
		return false
	}
	recordsByDelay := map[time.Duration][]recordlog.Record{}
	for _, record := range records.Records {
		// A liar's tactics also apply where another liar relays its record.
		if signer, subject := describeRecord(record); subject != "" || !l.members.Contains(record.Accusation.Accused) || !l.members.Contains(signer) {
			if l.findTactic("equivocate", signer, recipient, subject) != nil {
				record = signSecondRecord(record)
			}
			delay := l.findDelay("delayRecords", signer, recipient, subject)
			if witness := l.findWitness(signer, subject); witness != nil && !l.members.Contains(recipient) && !l.isReleased[record.Stage.Stage] {
				l.sendOnceCharged(signer, witness, func() {
					l.isReleased[record.Stage.Stage] = true
					send(delay, recordlog.Records{Round: records.Round, Records: []recordlog.Record{record}})
				})
				continue
			}
			recordsByDelay[delay] = append(recordsByDelay[delay], record)
		}
	}
	for _, delay := range slices.Sorted(maps.Keys(recordsByDelay)) {
		send(delay, recordlog.Records{Round: records.Round, Records: recordsByDelay[delay]})
	}
	return false
}

// describeRecord returns an empty subject for an accusation.
func describeRecord(record recordlog.Record) (signer int, subject string) {
	switch {
	case record.Ring != nil:
		return record.Ring.Signature.Operator, "ring"
	case record.Stage != nil:
		return record.Stage.Stage.Operator, "stage"
	case record.Proof != nil:
		return record.Proof.Operator, "proof"
	case record.Share != nil:
		return record.Share.Operator, "share"
	case record.CheckShare != nil:
		return record.CheckShare.Operator, "checkShare"
	}
	return record.Accusation.Signature.Operator, ""
}

// signSecondRecord returns a record for the same slot with another hash.
func signSecondRecord(record recordlog.Record) recordlog.Record {
	switch {
	case record.Stage != nil:
		stage := record.Stage.Stage
		stage.OutputList[0]++
		return signStage(stage)
	case record.Proof != nil:
		proof := *record.Proof
		proof.Proof[0]++
		return signProof(proof)
	case record.Share != nil:
		share := *record.Share
		share.File[0]++
		share.Signature = machinetest.Sign(share.Operator, share.Statement())
		return recordlog.Record{Share: &share}
	}
	share := *record.CheckShare
	share.Plaintexts[0]++
	share.Signature = machinetest.Sign(share.Operator, share.Statement())
	return recordlog.Record{CheckShare: &share}
}

func (l *liarTactics) learnRecords(message recordlog.Records) {
	if message.Round > l.round {
		l.round, l.isKnown, l.records, l.stages, l.signedFiles = message.Round, map[recordlog.Record]bool{}, nil, nil, nil
		l.accuserCounts = map[exclusion.Accusation]int{}
	}
	for _, record := range message.Records {
		if message.Round < l.round || l.isKnown[record] {
			continue
		}
		l.isKnown[record], l.records = true, append(l.records, record)
		if accusation := record.Accusation; accusation != nil && !l.members.Contains(accusation.Signature.Operator) {
			l.logf("operator %d accuses %d in epoch %d", accusation.Signature.Operator, accusation.Accused, accusation.Epoch)
			l.followAccusation(*accusation)
		} else if record.Stage != nil && !slices.Contains(l.stages, record.Stage.Stage) {
			l.stages = append(l.stages, record.Stage.Stage)
			l.learnFile(l.nameLists(record.Stage.Stage.ID())[record.Stage.Stage.Operator], record.Stage.Stage.OutputList)
		} else if record.Proof != nil {
			l.learnProofFiles(*record.Proof)
		}
	}
}

// nameLists returns, by shuffler, the output lists of the stage with id and of its ancestors.
func (l *liarTactics) nameLists(id protocol.Hash) map[int]job.File {
	var first roundrecord.Stage
	var order []int
	for _, stage := range slices.Backward(l.stages) { // A parent is sent before its children.
		if stage.ID() == id {
			first, id, order = stage, stage.Parent, slices.Insert(order, 0, stage.Operator)
		}
	}
	lists, input := map[int]job.File{}, job.File{RowCount: first.RowCount, Scope: first.InputRoot}
	for _, list := range recordlog.NameLists(input, first.Epoch, order)[1:] {
		lists[list.Operator] = list
	}
	return lists
}

func (l *liarTactics) learnProofFiles(proof roundrecord.ShuffleProof) {
	file := l.nameLists(proof.Chain)[proof.Operator]
	file.Kind = job.ColumnAFile
	l.learnFile(file, proof.Output.A)
	file.Kind, file.Scope = job.ColumnBFile, proof.Chain
	l.learnFile(file, proof.Output.B)
	file.Kind = job.ProofFile
	l.learnFile(file, proof.Proof)
}

func (l *liarTactics) learnFile(file job.File, hash protocol.Hash) {
	if held := workspace.NewHeldFile(file, hash); !slices.Contains(l.signedFiles, held) {
		l.signedFiles = append(l.signedFiles, held)
	}
}

// falsifyMessage changes the unsigned claims in a message of sender.
func (l *liarTactics) falsifyMessage(sender, recipient int, message machine.Message) machine.Message {
	claims := func(subject string) bool { return l.findTactic("falsifyStatus", sender, recipient, subject) != nil }
	switch sent := message.(type) {
	case gossip.Status:
		return l.falsifyStatus(sender, sent, claims)
	case measurement.Report:
		return falsifyBaseline(sent, claims)
	case cascade.ClockOffsets:
		if claims("nearby") { // The leader then puts the liars next to each other on the ring.
			return cascade.ClockOffsets{Offsets: slices.Repeat([]time.Duration{time.Second}, operatorCount)}
		}
	case liveness.Heartbeat:
		if claims("hearsNobody") {
			sent.Heard = 0
		} else if claims("notHeard") {
			sent.Heard.Remove(recipient)
		}
		return sent
	}
	return message
}

func falsifyBaseline(report measurement.Report, claims func(subject string) bool) measurement.Report {
	switch {
	case report.Round != 0:
	case claims("slowProcessor"):
		return measurement.Report{DecodeTime: time.Second, ProbeRate: protocol.CiphertextSize}
	case claims("fastProcessor"):
		return measurement.Report{DecodeTime: 1, ProbeRate: 1e9 * protocol.CiphertextSize}
	}
	return report
}

func (l *liarTactics) falsifyStatus(sender int, status gossip.Status, claims func(subject string) bool) gossip.Status {
	status.Baseline = falsifyBaseline(status.Baseline, claims)
	if claims("failedSources") {
		status.FailedSources = l.drawSubset(allOperators)
	}
	if status.Round != l.round || len(l.stages) == 0 {
		return status
	}
	latest := l.stages[len(l.stages)-1]
	if claims("complaint") && latest.Operator != sender {
		status.Complaint, status.IsListInvalid = latest.ID(), true
	}
	// With alternatingFiles, each liar withdraws its claim before a download from it can fall behind.
	isClaimant := int(l.now/claimInterval)%l.members.Len() == slices.Index(slices.Collect(l.members.All()), sender)
	if claims("allFiles") || claims("alternatingFiles") && isClaimant {
		status.Files = slices.Clip(l.signedFiles)
	} else if claims("noFiles") || claims("alternatingFiles") {
		if status.Files = nil; status.IsDelta {
			status.DroppedFiles = slices.Clip(l.signedFiles)
		}
	}
	if claims("noRecords") {
		status.RecordIDs = nil
	}
	if claims("plainShares") {
		status.PlainSharers = allOperators
	}
	if claims("noKeys") {
		status.ShareKeys = nil
	} else if claims("wrongKeys") {
		status.ShareKeys = slices.Clone(status.ShareKeys)
		for i := range status.ShareKeys {
			status.ShareKeys[i].Key = [32]byte(l.newHash())
		}
	}
	if claims("allShares") {
		status.Requests = nil
		for index := range latest.Position {
			status.Requests = append(status.Requests, gossip.ShareRequest{Chain: latest.ID(), Slice: index})
		}
	}
	return status
}

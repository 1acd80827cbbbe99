package simulator

import (
	"fmt"
	"slices"
	"strings"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/agreement"
	"petrel.example/petrel/internal/machine/cascade/exclusion"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/cascade/measurement"
	"petrel.example/petrel/internal/machine/cascade/recordlog"
	"petrel.example/petrel/internal/machine/machinetest"
)

// This file has the messages and downloads that liars start by themselves.

const endEpochs = "endEpochs"

// getTargetRound returns the round whose cutoff is the last one, or is near.
func (l *liarTactics) getTargetRound() uint64 {
	return max(uint64((l.now+planLead/2)/l.network.RoundDuration), 1)
}

// sendRecords also gives records to the liars' replicas, so that those follow the same attempt.
func (l *liarTactics) sendRecords(actor *node, recipients machine.OperatorSet, records ...recordlog.Record) {
	l.deliver(actor, recipients|l.members, 0, recordlog.Records{Round: l.getTargetRound(), Records: records})
}

func (l *liarTactics) signAccusation(actor *node, epoch uint64, accused int) recordlog.Record {
	accusation := exclusion.Accusation{Epoch: epoch, Accused: accused}
	accusation.Signature = machinetest.Sign(actor.index, accusation.Statement(l.getTargetRound()))
	return recordlog.Record{Accusation: &accusation}
}

// accusePeers leaves each honest operator one honest accuser away from its exclusion, if all liars use it.
func (l *liarTactics) accusePeers(_ Fault, actor *node) {
	var records []recordlog.Record
	for _, accused := range l.listNodes(l.getHonest()) {
		for epoch := range uint64(3) {
			records = append(records, l.signAccusation(actor, epoch, accused.index))
		}
	}
	l.sendRecords(actor, allOperators, records...)
}

// accuseSelf ends an attempt at the Peers before the other operators hear of it.
func (l *liarTactics) accuseSelf(f Fault, actor *node) {
	var epoch uint64
	if len(l.stages) > 0 {
		epoch = l.stages[len(l.stages)-1].Epoch / 2 // An epoch has two rings.
	}
	l.sendRecords(actor, f.Peers.OperatorSet, l.signAccusation(actor, epoch, actor.index))
}

// followAccusation applies the tactic endEpochs to an honest operator's accusation. The liars join one of an honest
// operator. A liar withdraws just before its own exclusion, which erases its charges.
func (l *liarTactics) followAccusation(accusation exclusion.Accusation) {
	key := exclusion.Accusation{Epoch: accusation.Epoch, Accused: accusation.Accused}
	l.accuserCounts[key]++
	for _, actor := range l.listNodes(l.members) {
		isActive := slices.ContainsFunc(l.active[actor.index], func(f *Fault) bool { return f.Kind == endEpochs })
		if isActive && (!l.members.Contains(key.Accused) || key.Accused == actor.index && l.accuserCounts[key] == quorum-2) {
			l.sendRecords(actor, allOperators, l.signAccusation(actor, key.Epoch, key.Accused))
		}
	}
}

// signRingOrder signs a random order, if a liar leads the round.
func (l *liarTactics) signRingOrder(f Fault, actor *node) {
	leader := agreement.GetLeader(l.getTargetRound(), 0, operatorCount)
	order := recordlog.RingOrder{Operators: []byte{byte(leader)}}
	for _, offset := range l.random.Perm(operatorCount) {
		if offset+1 != leader {
			order.Operators = append(order.Operators, byte(offset+1))
		}
	}
	if order.Signature = machinetest.Sign(leader, order.Statement(l.getTargetRound())); l.members.Contains(leader) {
		l.sendRecords(actor, f.Peers.OperatorSet, recordlog.Record{Ring: &order})
	}
}

func (l *liarTactics) repeatRecords(f Fault, actor *node) {
	records := slices.DeleteFunc(slices.Clone(l.records), func(record recordlog.Record) bool {
		signer, _ := describeRecord(record)
		return l.members.Contains(signer)
	})
	slices.Reverse(records)
	l.sendRecords(actor, f.Peers.OperatorSet, records...)
}

// repeatStatus makes false claims and complaints take effect without the replica's delay.
func (l *liarTactics) repeatStatus(f Fault, actor *node) {
	for peer := range (f.Peers.OperatorSet &^ l.members).All() {
		if status := l.statuses[actor.index]; status.Round > actor.getPublishedRound() {
			l.deliver(actor, newSet(peer), 0, l.falsifyMessage(actor.index, peer, status))
		}
	}
}

// floodRecords gives each of the Peers its own valid records of no use. Together they can reach the record limit.
func (l *liarTactics) floodRecords(f Fault, actor *node) {
	for _, peer := range l.listNodes(f.Peers.OperatorSet &^ l.members) {
		records := make([]recordlog.Record, 50)
		for index := range records {
			records[index] = l.signAccusation(actor, l.random.Uint64(), peer.index)
		}
		l.deliver(actor, newSet(peer.index), 0, recordlog.Records{Round: l.getTargetRound(), Records: records})
	}
}

// floodDownloads keeps the links of the Peers busy with requests for which they have no Offer.
func (l *liarTactics) floodDownloads(f Fault, actor *node) {
	for _, peer := range l.listNodes(f.Peers.OperatorSet &^ l.members) {
		actor.process.exchangePadding(job.Probe{Peer: peer.index, Size: 1 << 30, Timeout: f.getDelay()}, func(job.ProbeEnded) {})
	}
}

// claimOffers downloads at once all the complete files that the Peers have offered to actor and not yet sent.
func (l *liarTactics) claimOffers(f Fault, actor *node) {
	for _, peer := range l.listNodes(f.Peers.OperatorSet &^ l.members) {
		source := peer.process
		var keys []offerKey
		for key := range source.offers {
			if key.peer == actor.index && !l.isClaiming[claim{source, key}] && source.getOfferedPriority(key) != backgroundPriority && source.openFile(key.file).available == 1 {
				keys = append(keys, key)
			}
		}
		slices.SortFunc(keys, func(a, b offerKey) int { return strings.Compare(fmt.Sprint(a), fmt.Sprint(b)) })
		for _, key := range keys {
			file := source.openFile(key.file)
			l.isClaiming[claim{source, key}] = true
			size := (maxOfferedCopies - source.sentCopies[key]) * float64(getFileSize(key.file))
			actor.process.receive(transfer{source: source, size: int64(size), offeredFile: key.file,
				isCancelled: func() bool { return file.available < 1 }, onDone: func() {}})
		}
	}
}

// forgeDiagnosis starts a diagnosis, and reports that the liar is fast and that no peer has answered it.
func (l *liarTactics) forgeDiagnosis(_ Fault, actor *node) {
	l.deliver(actor, allOperators, 0, measurement.Report{Round: l.getTargetRound(), DecodeTime: 1, BusyPercent: 1000,
		ProbeRate: 1 << 40, IsComplete: true, Unanswered: allOperators, SendRate: 1 << 40, ReceiveRate: 1 << 40})
}

package simulation

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/agreement"
	"petrel.example/petrel/internal/machine/cascade"
	"petrel.example/petrel/internal/machine/liveness"
	"petrel.example/petrel/internal/machine/machinetest"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// This file has the tactics with which the liars of a plan try to delay a round, or to
// get honest operators left out. The Actors of a fault use it against its Peers.

// maxDelaySeconds is in effect forever.
const maxDelaySeconds = 200

// honestFiles is the upload subject for all that liars relay of honest operators. It replaces the kinds of those files.
const honestFiles = "honestFiles"

var (
	recordSubjects = []string{"ring", "stage", "proof", "share", "checkShare"}
	// uploadSubjects is indexed by cascade.FileKind. Padding has no kind, and the last one is archivedFile.
	uploadSubjects  = []string{"padding", "list", "columnA", "columnB", "proof", "share", "plaintexts", "hint", honestFiles, "archive"}
	jobSubjects     = []string{"Shuffle", "Prove", "CreateShare", "CombineSlice", "CreateCheckShare"}
	messageSubjects = []string{"cascade/status", "cascade/records", "release/confirmations", "publish/endorsement", "liveness/heartbeat"}
	closingSubjects = []string{"agreement/close", "agreement/update", "agreement/decided", "intake/ack", "liveness/heartbeat"}
	cheatSubjects   = map[string]mixTactic{"tagColumn": tagColumn, "undecodableList": signUndecodableList, "falseInput": claimFalseInput,
		"falseOutput": claimFalseOutput, "invalidShare": sendInvalidShare, "wrongPlaintexts": sendWrongPlaintexts}
	leaderSubjects = map[string]leaderTactic{"nothing": proposeNothing, "twoValues": proposeTwoValues, "timerEdges": proposeAtTimerEdges,
		"atViewChange": certifyAtViewChange, "afterNextProposal": certifyAfterNextProposal, "fewestBatches": proposeFewestBatches,
		"badSeals": proposeBadSeals, "secondValue": certifySecondValue}
)

// claim is an offer that a liar has begun to use up.
type claim struct {
	source *process
	offerKey
}

// liarTactics applies the active tactics to all that liars send.
type liarTactics struct {
	*coalition
	active        [operatorCount + 1][]*fault            // By actor.
	failedSources [operatorCount + 1]machine.OperatorSet // By sender, for the log.
	isClaiming    map[claim]bool

	// The liars know every record as soon as it is sent.
	isKnown    map[cascade.Record]bool
	records    []cascade.Record
	stages     []roundrecord.Stage
	fileHashes []protocol.Hash
	round      uint64
}

func installLiarTactics(w *world) *liarTactics {
	l := &liarTactics{coalition: w.coalition, isClaiming: map[claim]bool{}}
	w.filterLink, w.getUploadFault, w.getJobDelay = l.interceptMessage, l.findUploadFault, l.findJobDelay
	return l
}

// activateTactic is the inject function of the tactics that liarTactics applies.
func activateTactic(r *planRun, f fault, actor *node) (repair func()) {
	active := &r.tactics.active[actor.index]
	*active = append(*active, &f)
	return func() { *active = slices.DeleteFunc(*active, func(other *fault) bool { return other == &f }) }
}

// repeatAction returns the inject function that runs action every Amount seconds.
func repeatAction(action func(l *liarTactics, f fault, actor *node)) func(*planRun, fault, *node) func() {
	return func(r *planRun, f fault, actor *node) func() {
		isActive := true
		var run func()
		run = func() {
			if isActive {
				action(r.tactics, f, actor)
				r.schedule(f.getDelay(), run)
			}
		}
		run()
		return func() { isActive = false }
	}
}

// changeStrategy returns the inject function that changes the strategy of all liars for good.
func changeStrategy(change func(*strategy, fault)) func(*planRun, fault, *node) func() {
	return func(r *planRun, f fault, _ *node) func() {
		change(&r.coalition.strategy, f)
		return func() {}
	}
}

// mixingTactics concern the time after the decision.
var mixingTactics = map[string]faultKind{
	// Amount is a delay in seconds.
	"delayRecords":  {recordSubjects, 0.2, maxDelaySeconds, activateTactic},
	"delayMessages": {messageSubjects, 0.2, maxDelaySeconds, activateTactic},
	"delayJobs":     {jobSubjects, 0.2, 20, activateTactic},
	"delayUploads":  {uploadSubjects, 0.2, maxDelaySeconds, activateTactic},
	"delayLastByte": {uploadSubjects, 0.2, maxDelaySeconds, activateTactic},
	// Amount is the time in seconds for a whole file.
	"trickleUploads": {uploadSubjects, 0.2, 40, activateTactic},
	"alterUploads":   {subjects: uploadSubjects[1:], inject: activateTactic},
	// Peers get another record than the rest.
	"equivocate": {subjects: []string{"stage", "proof", "share", "checkShare"}, inject: activateTactic},
	"falsifyStatus": {subjects: []string{"complaint", "allFiles", "noFiles", "noRecords", "allShares", "hearsNobody", "notHeard", "nearby",
		"failedSources", "slowProcessor", "fastProcessor"},
		inject: activateTactic},
	"cheat": {subjects: slices.Sorted(maps.Keys(cheatSubjects)), inject: func(_ *planRun, f fault, actor *node) func() {
		return injectForSubjects(f, func(subject string) func() {
			actor.cheatCounts[cheatSubjects[subject]]++
			return func() { actor.cheatCounts[cheatSubjects[subject]]-- }
		})
	}},
	// Amount is the interval in seconds.
	"accusePeers":    {nil, 10, maxDelaySeconds, repeatAction((*liarTactics).accusePeers)},
	"accuseSelf":     {nil, 1, maxDelaySeconds, repeatAction((*liarTactics).accuseSelf)},
	"signRingOrder":  {nil, 0.5, maxDelaySeconds, repeatAction((*liarTactics).signRingOrder)},
	"repeatRecords":  {nil, 0.5, 5, repeatAction((*liarTactics).repeatRecords)},
	"floodRecords":   {nil, 2, maxDelaySeconds, repeatAction((*liarTactics).floodRecords)},
	"claimOffers":    {nil, 0.5, maxDelaySeconds, repeatAction((*liarTactics).claimOffers)},
	"floodDownloads": {nil, 1, 2, repeatAction((*liarTactics).floodDownloads)},
}

// agreementTactics concern closing and agreement.
var agreementTactics = map[string]faultKind{
	"delayAgreement": {closingSubjects, 0.2, maxDelaySeconds, activateTactic},
	"lead": {subjects: slices.Sorted(maps.Keys(leaderSubjects)), inject: changeStrategy(func(s *strategy, f fault) {
		for _, subject := range f.Subjects {
			s.leaderTactics = append(s.leaderTactics, leaderSubjects[subject])
		}
	})},
	"revealDecisions":  {inject: changeStrategy(func(s *strategy, _ fault) { s.revealPercent = 100 })},
	"nameMissingBatch": {inject: changeStrategy(func(s *strategy, f fault) { s.namesMissingBatchTo |= f.Peers.OperatorSet })},
	"completeCloses":   {inject: changeStrategy(func(s *strategy, f fault) { s.completesClosesOf |= f.Peers.OperatorSet })},
	// Amount is the interval in seconds.
	"submitPrivately": {nil, 0.7, 3, repeatAction(func(l *liarTactics, f fault, _ *node) {
		if (l.now - l.getCutoff(f.Round)).Abs() < 2*time.Second { // Earlier batches would only enlarge the round.
			l.submitPrivately(drawItem(l.world, l.listNodes(f.Peers.OperatorSet)...), f.Round)
		}
	})},
}

func init() {
	maps.Copy(faultKinds, mixingTactics)
	maps.Copy(faultKinds, agreementTactics)
}

// findTactic returns the active tactic of kind that actor uses on subject against peer, or nil.
func (l *liarTactics) findTactic(kind string, actor, peer int, subject string) *fault {
	for _, f := range l.active[actor] {
		isVictim := peer == actor || f.Peers.Contains(peer) && !l.members.Contains(peer)
		if f.Kind == kind && isVictim && slices.Contains(f.Subjects, subject) && (!f.InTurn || actor == l.findFirstShuffler(f.Actors.OperatorSet)) {
			return f
		}
	}
	return nil
}

// findFirstShuffler returns the member of operators that comes first in the roster's ring and is not excluded, or 0.
func (l *liarTactics) findFirstShuffler(operators machine.OperatorSet) int {
	round := l.getTargetRound()
	for view := range uint64(operatorCount) {
		if index := agreement.GetLeader(round, view, operatorCount); operators.Contains(index) && !l.getNode(index).process.excluded[round].Contains(index) {
			return index
		}
	}
	return 0
}

func (l *liarTactics) findDelay(kind string, actor, peer int, subject string) time.Duration {
	if f := l.findTactic(kind, actor, peer, subject); f != nil {
		return f.getDelay()
	}
	return 0
}

func (l *liarTactics) findJobDelay(n *node, job machine.Job) time.Duration {
	if _, isTask := job.(taskJob); !isTask || len(l.active[n.index]) == 0 {
		return 0
	}
	return l.findDelay("delayJobs", n.index, n.index, strings.TrimPrefix(fmt.Sprintf("%T", job), "cascade."))
}

func getUploadSubject(kind cascade.FileKind) string {
	return uploadSubjects[min(int(kind), len(uploadSubjects)-1)]
}

func (l *liarTactics) findUploadFault(source, recipient int, file cascade.File) uploadFault {
	if len(l.active[source]) == 0 {
		return uploadFault{}
	}
	subject := getUploadSubject(file.Kind)
	if file.Operator != 0 && !l.members.Contains(file.Operator) && slices.ContainsFunc(l.active[source], func(f *fault) bool { return slices.Contains(f.Subjects, honestFiles) }) {
		subject = honestFiles
	}
	return uploadFault{
		firstByteDelay: l.findDelay("delayUploads", source, recipient, subject),
		lastByteDelay:  l.findDelay("delayLastByte", source, recipient, subject),
		duration:       l.findDelay("trickleUploads", source, recipient, subject),
		altersBytes:    l.findTactic("alterUploads", source, recipient, subject) != nil,
	}
}

// interceptMessage is a world.filterLink that replaces each message of a liar.
func (l *liarTactics) interceptMessage(sender, recipient int, message machine.Message) (isDelivered bool) {
	records, isRecords := message.(cascade.Records)
	if isRecords {
		l.learnRecords(records)
	} else if status, isStatus := message.(cascade.Status); isStatus && status.FailedSources != l.failedSources[sender] {
		l.failedSources[sender] = status.FailedSources
		l.logf("operator %d has failed sources %09b", sender, status.FailedSources)
	}
	if !l.members.Contains(sender) {
		return true
	}
	kind, p := message.MessageKind(), l.getNode(sender).process
	send := func(delay time.Duration, message machine.Message) {
		transmit := func() { p.transmit(l.getNode(recipient), event{message: message}) }
		if delay += l.findDelay("delayMessages", sender, recipient, kind) + l.findDelay("delayAgreement", sender, recipient, kind); delay > 0 {
			l.schedule(delay, transmit)
		} else {
			transmit()
		}
	}
	if !isRecords {
		send(0, l.falsifyMessage(sender, recipient, message))
		return false
	}
	recordsByDelay := map[time.Duration][]cascade.Record{}
	for _, record := range records.Records {
		// A liar's tactics also apply where another liar relays its record.
		if signer, subject := describeRecord(record); subject != "" || !l.members.Contains(record.Accusation.Accused) || !l.members.Contains(signer) {
			if l.findTactic("equivocate", signer, recipient, subject) != nil {
				record = signSecondRecord(record)
			}
			delay := l.findDelay("delayRecords", signer, recipient, subject)
			recordsByDelay[delay] = append(recordsByDelay[delay], record)
		}
	}
	for _, delay := range slices.Sorted(maps.Keys(recordsByDelay)) {
		send(delay, cascade.Records{Round: records.Round, Records: recordsByDelay[delay]})
	}
	return false
}

// describeRecord returns an empty subject for an accusation.
func describeRecord(record cascade.Record) (signer int, subject string) {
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
func signSecondRecord(record cascade.Record) cascade.Record {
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
		return cascade.Record{Share: &share}
	}
	share := *record.CheckShare
	share.Plaintexts[0]++
	share.Signature = machinetest.Sign(share.Operator, share.Statement())
	return cascade.Record{CheckShare: &share}
}

func (l *liarTactics) learnRecords(message cascade.Records) {
	if message.Round > l.round {
		l.round, l.isKnown, l.records, l.stages, l.fileHashes = message.Round, map[cascade.Record]bool{}, nil, nil, nil
	}
	for _, record := range message.Records {
		if message.Round < l.round || l.isKnown[record] {
			continue
		}
		l.isKnown[record], l.records = true, append(l.records, record)
		if accusation := record.Accusation; accusation != nil && !l.members.Contains(accusation.Signature.Operator) {
			l.logf("operator %d accuses %d in epoch %d", accusation.Signature.Operator, accusation.Accused, accusation.Epoch)
		} else if record.Stage != nil && !slices.Contains(l.stages, record.Stage.Stage) {
			l.stages, l.fileHashes = append(l.stages, record.Stage.Stage), append(l.fileHashes, record.Stage.Stage.OutputList)
		} else if proof := record.Proof; proof != nil && !slices.Contains(l.fileHashes, proof.Proof) {
			l.fileHashes = append(l.fileHashes, proof.Proof, proof.Output.A, proof.Output.B)
		}
	}
}

// falsifyMessage changes the unsigned claims in a message of sender.
func (l *liarTactics) falsifyMessage(sender, recipient int, message machine.Message) machine.Message {
	claims := func(subject string) bool { return l.findTactic("falsifyStatus", sender, recipient, subject) != nil }
	switch sent := message.(type) {
	case cascade.Status:
		return l.falsifyStatus(sender, sent, claims)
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

func (l *liarTactics) falsifyStatus(sender int, status cascade.Status, claims func(subject string) bool) cascade.Status {
	if claims("slowProcessor") {
		status.Speed = cascade.Speed{DecodeTime: time.Second, ReceiveTime: time.Second}
	} else if claims("fastProcessor") {
		status.Speed = cascade.Speed{DecodeTime: 1, ReceiveTime: 1}
	}
	if claims("failedSources") {
		status.FailedSources = l.drawSubset(allOperators)
	}
	if status.Round != l.round || len(l.stages) == 0 {
		return status
	}
	latest := l.stages[len(l.stages)-1]
	if claims("complaint") && latest.Operator != sender {
		status.Complaint = latest.ID()
	}
	if claims("allFiles") {
		status.Files = slices.Clip(l.fileHashes)
	} else if claims("noFiles") {
		status.Files = nil
	}
	if claims("noRecords") {
		status.RecordIDs = nil
	}
	if claims("allShares") {
		status.Requests = nil
		for index := range latest.Position {
			status.Requests = append(status.Requests, cascade.ShareRequest{Chain: latest.ID(), Slice: index})
		}
	}
	return status
}

// getTargetRound returns the round whose cutoff is the last one, or is near.
func (l *liarTactics) getTargetRound() uint64 {
	return max(uint64((l.now+planLead/2)/l.network.RoundDuration), 1)
}

// sendRecords also gives records to the liars' replicas, so that those follow the same attempt.
func (l *liarTactics) sendRecords(actor *node, recipients machine.OperatorSet, records ...cascade.Record) {
	l.deliver(actor, recipients|l.members, 0, cascade.Records{Round: l.getTargetRound(), Records: records})
}

func (l *liarTactics) signAccusation(actor *node, epoch uint64, accused int) cascade.Record {
	accusation := cascade.Accusation{Epoch: epoch, Accused: accused}
	accusation.Signature = machinetest.Sign(actor.index, accusation.Statement(l.getTargetRound()))
	return cascade.Record{Accusation: &accusation}
}

// accusePeers leaves each honest operator one honest accuser away from its exclusion, if all liars use it.
func (l *liarTactics) accusePeers(_ fault, actor *node) {
	var records []cascade.Record
	for _, accused := range l.listNodes(l.getHonest()) {
		for epoch := range uint64(3) {
			records = append(records, l.signAccusation(actor, epoch, accused.index))
		}
	}
	l.sendRecords(actor, allOperators, records...)
}

// accuseSelf ends an attempt at the Peers before the other operators hear of it.
func (l *liarTactics) accuseSelf(f fault, actor *node) {
	var epoch uint64
	if len(l.stages) > 0 {
		epoch = l.stages[len(l.stages)-1].Epoch / 2 // An epoch has two rings.
	}
	l.sendRecords(actor, f.Peers.OperatorSet, l.signAccusation(actor, epoch, actor.index))
}

// signRingOrder signs a random order, if a liar leads the round.
func (l *liarTactics) signRingOrder(f fault, actor *node) {
	leader := agreement.GetLeader(l.getTargetRound(), 0, operatorCount)
	order := cascade.RingOrder{Operators: []byte{byte(leader)}}
	for _, offset := range l.random.Perm(operatorCount) {
		if offset+1 != leader {
			order.Operators = append(order.Operators, byte(offset+1))
		}
	}
	if order.Signature = machinetest.Sign(leader, order.Statement(l.getTargetRound())); l.members.Contains(leader) {
		l.sendRecords(actor, f.Peers.OperatorSet, cascade.Record{Ring: &order})
	}
}

func (l *liarTactics) repeatRecords(f fault, actor *node) {
	records := slices.DeleteFunc(slices.Clone(l.records), func(record cascade.Record) bool {
		signer, _ := describeRecord(record)
		return l.members.Contains(signer)
	})
	slices.Reverse(records)
	l.sendRecords(actor, f.Peers.OperatorSet, records...)
}

// floodRecords gives each of the Peers its own valid records of no use. Together they can reach the record limit.
func (l *liarTactics) floodRecords(f fault, actor *node) {
	for _, peer := range l.listNodes(f.Peers.OperatorSet &^ l.members) {
		records := make([]cascade.Record, 50)
		for index := range records {
			records[index] = l.signAccusation(actor, l.random.Uint64(), peer.index)
		}
		l.deliver(actor, newSet(peer.index), 0, cascade.Records{Round: l.getTargetRound(), Records: records})
	}
}

// floodDownloads keeps the links of the Peers busy with requests for which they have no Offer.
func (l *liarTactics) floodDownloads(f fault, actor *node) {
	for _, peer := range l.listNodes(f.Peers.OperatorSet &^ l.members) {
		actor.process.exchangePadding(cascade.Probe{Peer: peer.index, Size: 1 << 30, Timeout: f.getDelay()}, func(bool) {})
	}
}

// claimOffers downloads at once all the complete files that the Peers have offered to actor and not yet sent.
func (l *liarTactics) claimOffers(f fault, actor *node) {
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

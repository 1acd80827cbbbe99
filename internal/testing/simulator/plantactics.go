package simulator

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/agreement"
	"petrel.example/petrel/internal/machine/cascade"
	"petrel.example/petrel/internal/machine/cascade/exclusion"
	"petrel.example/petrel/internal/machine/cascade/gossip"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/cascade/recordlog"
	"petrel.example/petrel/internal/machine/cascade/workspace"
	"petrel.example/petrel/internal/roundrecord"
)

// This file has the tactics with which the liars of a plan try to delay a round, or to
// get honest operators left out. The Actors of a fault use it against its Peers.

// maxDelaySeconds is in effect forever.
const maxDelaySeconds = 200

// honestFiles is the upload subject for all that liars relay of honest operators. It replaces the kinds of those files.
const honestFiles = "honestFiles"

var (
	recordSubjects = []string{"ring", "stage", "proof", "share", "checkShare"}
	// uploadSubjects is indexed by job.FileKind. Padding has no kind, and the last one is archivedFile.
	uploadSubjects  = []string{"padding", "list", "columnA", "columnB", "proof", "share", "plaintexts", "hint", honestFiles, "archive"}
	jobSubjects     = []string{"Shuffle", "Prove", "CreateShare", "CombineSlice", "CreateCheckShare"}
	messageSubjects = []string{"cascade/status", "cascade/records", "release/confirmations", "publish/endorsement", "liveness/heartbeat"}
	closingSubjects = []string{"agreement/close", "agreement/update", "agreement/decided", "intake/ack", "liveness/heartbeat"}
	// A leader that ignores the round trips keeps the ring in the roster's order.
	ignoredSubjects = []string{cascade.ClockOffsets{}.MessageKind()}
	cheatSubjects   = map[string]mixTactic{"tagColumn": tagColumn, "undecodableList": signUndecodableList, "falseInput": claimFalseInput,
		"falseOutput": claimFalseOutput, "invalidShare": sendInvalidShare, "wrongPlaintexts": sendWrongPlaintexts,
		"otherFile": serveOtherFile, "inputAsOutput": signInputAsOutput, "otherColumnA": signOtherColumnA}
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
	active        [operatorCount + 1][]*Fault            // By actor.
	failedSources [operatorCount + 1]machine.OperatorSet // By sender, for the log.
	statuses      [operatorCount + 1]gossip.Status       // The latest of each liar's replica.
	isClaiming    map[claim]bool
	isReleased    map[roundrecord.Stage]bool // By useAllowances.

	// The liars know every record as soon as it is sent.
	isKnown     map[recordlog.Record]bool
	records     []recordlog.Record
	stages      []roundrecord.Stage
	signedFiles []workspace.HeldFile
	round       uint64
	// accuserCounts holds the number of honest accusers, by accusation without its signature.
	accuserCounts map[exclusion.Accusation]int
}

func installLiarTactics(w *world) *liarTactics {
	l := &liarTactics{coalition: w.coalition, isClaiming: map[claim]bool{}, isReleased: map[roundrecord.Stage]bool{}}
	w.filterLink, w.getUploadFault, w.getJobDelay = l.interceptMessage, l.findUploadFault, l.findJobDelay
	return l
}

// activateTactic is the inject function of the tactics that liarTactics applies.
func activateTactic(r *planRun, f Fault, actor *node) (repair func()) {
	active := &r.tactics.active[actor.index]
	*active = append(*active, &f)
	return func() { *active = slices.DeleteFunc(*active, func(other *Fault) bool { return other == &f }) }
}

// repeatAction returns the inject function that runs action every Amount seconds.
func repeatAction(action func(l *liarTactics, f Fault, actor *node)) func(*planRun, Fault, *node) func() {
	return func(r *planRun, f Fault, actor *node) func() {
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
func changeStrategy(change func(*strategy, Fault)) func(*planRun, Fault, *node) func() {
	return func(r *planRun, f Fault, _ *node) func() {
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
	useAllowances:    {subjects: []string{"list", "stage"}, inject: activateTactic},
	"ignoreMessages": {subjects: ignoredSubjects, inject: activateTactic},
	// Peers get another record than the rest.
	"equivocate": {subjects: []string{"stage", "proof", "share", "checkShare"}, inject: activateTactic},
	"falsifyStatus": {subjects: []string{"complaint", "allFiles", "alternatingFiles", "noFiles", "noRecords", "allShares", "hearsNobody", "notHeard", "nearby",
		"failedSources", "slowProcessor", "fastProcessor", "plainShares", "noKeys", "wrongKeys"},
		inject: activateTactic},
	"cheat": {subjects: slices.Sorted(maps.Keys(cheatSubjects)), inject: func(_ *planRun, f Fault, actor *node) func() {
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
	"repeatStatus":   {nil, 0.03, 0.5, repeatAction((*liarTactics).repeatStatus)},
	"floodRecords":   {nil, 2, maxDelaySeconds, repeatAction((*liarTactics).floodRecords)},
	"claimOffers":    {nil, 0.5, maxDelaySeconds, repeatAction((*liarTactics).claimOffers)},
	"floodDownloads": {nil, 1, 2, repeatAction((*liarTactics).floodDownloads)},
}

// agreementTactics concern closing and agreement.
var agreementTactics = map[string]faultKind{
	"delayAgreement": {closingSubjects, 0.2, maxDelaySeconds, activateTactic},
	"lead": {subjects: slices.Sorted(maps.Keys(leaderSubjects)), inject: changeStrategy(func(s *strategy, f Fault) {
		for _, subject := range f.Subjects {
			s.leaderTactics = append(s.leaderTactics, leaderSubjects[subject])
		}
	})},
	"revealDecisions": {inject: changeStrategy(func(s *strategy, _ Fault) { s.revealPercent = 100 })},
	"nameMissingBatch": {inject: changeStrategy(func(s *strategy, f Fault) {
		s.namesMissingBatchTo, s.truthfulClosers = s.namesMissingBatchTo|f.Peers.OperatorSet, allOperators&^f.Actors.OperatorSet
	})},
	"completeCloses": {inject: changeStrategy(func(s *strategy, f Fault) { s.completesClosesOf |= f.Peers.OperatorSet })},
	// Amount is the interval in seconds.
	"submitPrivately": {nil, 0.7, 3, repeatAction(func(l *liarTactics, f Fault, _ *node) {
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
func (l *liarTactics) findTactic(kind string, actor, peer int, subject string) *Fault {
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
		if index := agreement.GetLeader(round, view, operatorCount); operators.Contains(index) && !l.getNode(index).process.excludedInEpoch[round].Contains(index) {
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

func (l *liarTactics) findJobDelay(n *node, spec machine.Job) time.Duration {
	if _, isTask := spec.(taskJob); !isTask || len(l.active[n.index]) == 0 {
		return 0
	}
	if _, isShare := spec.(job.EncryptShare); isShare {
		spec = job.CreateShare{}
	}
	return l.findDelay("delayJobs", n.index, n.index, strings.TrimPrefix(fmt.Sprintf("%T", spec), "job."))
}

func getUploadSubject(kind job.FileKind) string {
	if kind == job.EncryptedShareFile {
		kind = job.ShareFile
	}
	return uploadSubjects[min(int(kind), len(uploadSubjects)-1)]
}

func (l *liarTactics) findUploadFault(source, recipient int, file job.File) uploadFault {
	if len(l.active[source]) == 0 {
		return uploadFault{}
	}
	subject := getUploadSubject(file.Kind)
	if file.Operator != 0 && !l.members.Contains(file.Operator) && slices.ContainsFunc(l.active[source], func(f *Fault) bool { return slices.Contains(f.Subjects, honestFiles) }) {
		subject = honestFiles
	}
	if witness := l.findWitness(file.Operator, subject); witness != nil && !l.members.Contains(recipient) {
		upload := uploadFault{withheldFraction: 1 - getDueFraction(l.getNode(recipient), file)}
		if recipient != witness.index || source != file.Operator {
			upload.lastByteDelay = maxDelaySeconds * time.Second
		}
		return upload
	}
	return uploadFault{
		firstByteDelay: l.findDelay("delayUploads", source, recipient, subject),
		lastByteDelay:  l.findDelay("delayLastByte", source, recipient, subject),
		duration:       l.findDelay("trickleUploads", source, recipient, subject),
		altersBytes:    l.findTactic("alterUploads", source, recipient, subject) != nil,
	}
}

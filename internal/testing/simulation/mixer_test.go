package simulation

import (
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade"
	"petrel.example/petrel/internal/machine/machinetest"
	"petrel.example/petrel/internal/machine/release"
	"petrel.example/petrel/protocol"
)

const downloadRetryInterval = 100 * time.Millisecond

// list is the true history of a list file, which the replicas cannot see. An input
// list has the hash of its input root, and so has a correct output.
type list struct {
	plaintexts protocol.Hash // The input root, unless a shuffle has altered rows.
	shufflers  machine.OperatorSet
	cheater    int                 // The first operator that altered rows, or 0.
	verifiers  machine.OperatorSet // The operators that have verified its chain.
	parent     protocol.Hash
}

// task is a cascade job that has not ended or been cancelled.
type task struct {
	sources []int // Of a Fetch.
}

// shuffleList returns the hash of a shuffle of input by operator.
func (w *world) shuffleList(input protocol.Hash, operator int, altersRows bool) protocol.Hash {
	shuffled, output := w.lists[input], w.newHash()
	shuffled.shufflers.Add(operator)
	shuffled.parent, shuffled.verifiers = input, 0
	if altersRows && shuffled.cheater == 0 {
		shuffled.plaintexts, shuffled.cheater = w.newHash(), operator
	}
	w.lists[output] = shuffled
	return output
}

// createFile returns the hash of a new proof or share that p holds.
func (p *process) createFile() protocol.Hash {
	hash := p.newHash()
	p.files[hash] = true
	return hash
}

// continueTask runs step after delay unless the task is cancelled first.
func (p *process) continueTask(id cascade.Task, delay time.Duration, step func()) {
	if p.tasks[id] == nil {
		p.tasks[id] = &task{}
	}
	p.scheduleStep(delay, func() {
		if p.tasks[id] != nil {
			step()
		}
	})
}

// finishTask delivers the result of compute after one job's duration.
func (p *process) finishTask(id cascade.Task, compute func() machine.Result) {
	p.continueTask(id, p.drawJobDuration(), func() {
		delete(p.tasks, id)
		p.replica.HandleResult(compute())
	})
}

// runCascadeJob models package mixer.
func (p *process) runCascadeJob(job machine.Job) {
	switch job := job.(type) {
	case cascade.Precompute, cascade.WarmUp, cascade.Discard:
	case cascade.Cancel:
		delete(p.tasks, job.Task)
	case cascade.OpenInput:
		p.lists[job.Root] = list{plaintexts: job.Root}
		p.finishTask(job.Task, func() machine.Result {
			p.files[job.Root] = true
			return cascade.Done{Task: job.Task, Hash: job.Root, HopEstimate: p.drawJobDuration()}
		})
	case cascade.Fetch:
		if p.tasks[job.Task] == nil {
			p.continueTask(job.Task, 0, func() { p.downloadFile(job) })
		}
		p.tasks[job.Task].sources = job.Sources
	case cascade.Shuffle:
		p.continueTask(job.Task, p.drawJobDuration(), func() { p.shuffle(job) })
	case cascade.AbsorbProof:
		p.finishTask(job.Task, func() machine.Result { return cascade.Done{Task: job.Task} })
	case cascade.VerifyChain:
		p.finishTask(job.Task, func() machine.Result { return p.verifyChain(job) })
	case cascade.CreateShare:
		p.checker.observeShare(p.node, job.List.GetStage())
		p.finishTask(job.Task, func() machine.Result {
			hash := p.createFile()
			p.badShares[hash] = p.isMalicious() && p.drawBool(p.coalition.badSharePercent)
			return cascade.Done{Task: job.Task, Hash: hash}
		})
	case cascade.Combine:
		p.continueTask(job.Task, 0, func() { p.combineShares(job) })
	default:
		p.failf("operator %d started a job of type %T, which has no model", p.index, job)
	}
}

func (p *process) downloadFile(job cascade.Fetch) {
	for _, source := range p.tasks[job.Task].sources {
		if peer := p.getNode(source); p.canDownloadFrom(peer) && peer.process.files[job.File.Hash] {
			p.continueTask(job.Task, p.links[source][p.index].delay+peer.drawJobDuration(), func() {
				p.files[job.File.Hash] = true
				delete(p.tasks, job.Task)
				p.replica.HandleResult(cascade.Done{Task: job.Task})
			})
			return
		}
	}
	p.continueTask(job.Task, downloadRetryInterval, func() { p.downloadFile(job) })
}

func (p *process) shuffle(job cascade.Shuffle) {
	if !p.files[job.Stage.InputList] {
		p.continueTask(job.Task, maxJobDuration, func() { p.shuffle(job) })
		return
	}
	output := p.shuffleList(job.Stage.InputList, p.index, p.isMalicious() && p.drawBool(p.coalition.badShufflePercent))
	p.files[output] = true
	if !p.isMalicious() || !p.drawBool(p.coalition.missingProofPercent) {
		p.finishTask(job.Task, func() machine.Result { return cascade.Done{Task: job.Task, Hash: p.createFile()} })
	}
	p.replica.HandleResult(cascade.ListReady{Task: job.Task, Hash: output})
}

func (p *process) verifyChain(job cascade.VerifyChain) machine.Result {
	hash := job.Last.Stage.OutputList
	if cheater := p.lists[hash].cheater; cheater != 0 {
		return cascade.Rejected{Task: job.Task, Operator: cheater}
	}
	for !hash.IsZero() {
		verified := p.lists[hash]
		verified.verifiers.Add(p.index)
		p.lists[hash], hash = verified, verified.parent
	}
	return cascade.Done{Task: job.Task}
}

func (p *process) combineShares(job cascade.Combine) {
	var result machine.Result = cascade.Done{Task: job.Task, Hash: p.lists[job.Shares[0].List].plaintexts}
	for _, share := range job.Shares {
		if !p.files[share.File] {
			p.continueTask(job.Task, maxJobDuration, func() { p.combineShares(job) })
			return
		}
		if p.badShares[share.File] {
			result = cascade.Rejected{Task: job.Task, Operator: share.Operator}
		}
	}
	p.finishTask(job.Task, func() machine.Result { return result })
}

// assistDecryption answers the message that victim is sending with every shuffle and
// share that the coalition can add to open victim's gate.
func (c *coalition) assistDecryption(victim *node, sent machine.Message) {
	var answer cascade.Records
	switch sent := sent.(type) {
	case release.Confirmations:
		if root := sent.InputRoot; !c.assistedRoots[root] && len(c.inputSets[root]) > 0 {
			c.assistedRoots[root] = true
			answer = c.createChain(sent.Round, root)
		}
	case cascade.Records:
		if len(sent.Shuffles) == 1 && len(sent.Lists) == 0 && sent.Shuffles[0].Stage.Operator == victim.index {
			answer = cascade.Records{Round: sent.Round, Shares: c.createShares(sent.Shuffles[0].Stage)}
		}
	}
	if len(answer.Shares) > 0 {
		c.deliver(c.drawMember(), machinetest.NewOperatorSet(victim.index), 0, answer)
	}
}

// createChain returns a chain by the members alone, with shares that ask for its decryption.
func (c *coalition) createChain(round uint64, root protocol.Hash) cascade.Records {
	chain := cascade.Records{Round: round}
	c.lists[root] = list{plaintexts: root}
	getNextStage := protocol.ChainInput{Round: round, InputRoot: root, RowCount: len(c.inputSets[root]), List: root}.FirstStageV1
	for _, member := range c.listNodes(c.members) {
		stage := getNextStage(member.index)
		stage.OutputList = c.shuffleList(stage.InputList, member.index, false)
		member.process.files[stage.OutputList] = true
		shuffle := protocol.ShuffleV1{Stage: stage, Proof: member.process.createFile()}
		shuffle.Signature = machinetest.Sign(member.index, shuffle.Statement())
		chain.Lists = append(chain.Lists, cascade.List{Stage: stage, Signature: machinetest.Sign(member.index, stage.ListStatement())})
		chain.Shuffles = append(chain.Shuffles, shuffle)
		getNextStage = stage.NextStage
	}
	chain.Shares = c.createShares(chain.Shuffles[len(chain.Shuffles)-1].Stage)
	return chain
}

func (c *coalition) createShares(stage protocol.StageV1) (shares []protocol.ShareV1) {
	for _, member := range c.listNodes(c.members) {
		share := protocol.NewShareV1(stage, member.index, member.process.createFile())
		share.Signature = machinetest.Sign(member.index, share.Statement())
		shares = append(shares, share)
	}
	return shares
}

package admission

import (
	"crypto/sha256"
	"errors"
	"sync"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/protocol"
)

// maxCachedRefusals bounds the negative verdicts to a few megabytes.
const maxCachedRefusals = 1 << 15

// candidate is a parsed submission on its way to a batch or a refusal.
type candidate struct {
	submission *protocol.Submission
	id         protocol.SubmissionID
	// digest covers all bytes. The ID omits the proof and the issuer signature, so
	// a verdict cached by ID would let a corrupt copy block the original.
	digest protocol.Hash
	// entry is set once these bytes are verified and a batch has their ID.
	entry   entry
	problem *wire.Problem
	// parcel replaces entry.batch on a worker.
	parcel *parcel
	// issuerNumber is set only if the label has shares.
	issuerNumber    uint16
	hasIssuerNumber bool
	// These are those of its request, and are set during a pass.
	isRebatch, isVerified bool
	// isCopy is set on a worker, during a pass, if the coordinator knows the ID.
	isCopy bool
}

func newCandidate(submission *protocol.Submission, id protocol.SubmissionID) *candidate {
	return &candidate{submission: submission, id: id, digest: sha256.Sum256(submission[:])}
}

// lacksAcks reports whether c, which has an entry or a problem, is still waiting.
func (c *candidate) lacksAcks() bool { return c.problem == nil && !c.entry.batch.isAcked() }

// refusalCache holds recent negative verdicts by digest.
type refusalCache struct {
	mutex    sync.RWMutex
	problems map[protocol.Hash]*wire.Problem
}

func (c *refusalCache) findProblem(digest protocol.Hash) *wire.Problem {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.problems[digest]
}

func (c *refusalCache) addProblem(digest protocol.Hash, problem *wire.Problem) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.problems == nil || len(c.problems) >= maxCachedRefusals {
		c.problems = map[protocol.Hash]*wire.Problem{}
	}
	c.problems[digest] = problem
}

// applyCachedVerdict sets the entry or the problem of c if its exact bytes have
// been verified before, and reports whether they have. found is the entry of its ID.
func (v *verifier) applyCachedVerdict(c *candidate, found entry) bool {
	if found.hasDigest(c.digest) {
		c.entry = found
		return true
	}
	c.problem = v.refusals.findProblem(c.digest)
	return c.problem != nil
}

// verifyCandidates sets the problem of each invalid candidate, using all cores.
// configuration must be final for the candidates' labels, so that no verdict changes.
func (v *verifier) verifyCandidates(configuration *protocol.Configuration, candidates []*candidate) {
	var submissions []*protocol.Submission
	indexByDigest := make(map[protocol.Hash]int, len(candidates))
	for _, c := range candidates {
		if _, isListed := indexByDigest[c.digest]; !isListed && !v.applyCachedVerdict(c, v.host.findEntry(c.id)) {
			indexByDigest[c.digest] = len(submissions)
			submissions = append(submissions, c.submission)
		}
	}
	v.passes.verifiedCount.Add(int64(len(submissions)))
	verdicts := configuration.VerifySubmissions(submissions)
	for _, c := range candidates {
		index, isListed := indexByDigest[c.digest]
		if !isListed || verdicts[index] == nil {
			continue
		}
		code := wire.CodeInvalidSubmission
		if errors.Is(verdicts[index], protocol.ErrUnauthorized) {
			code = wire.CodeUnauthorized
		}
		c.problem = wire.NewProblem(code, "%v", verdicts[index])
		v.refusals.addProblem(c.digest, c.problem)
	}
}

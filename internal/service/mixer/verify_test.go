package mixer_test

import (
	"testing"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/crypto/prooftest"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// In a chain of one stage, nothing but the own proof connects the two lists.
func TestOwnProofIsSkippedOnlyForItsChainAndFirstList(t *testing.T) {
	f, input := newFixture(t), encryptList()
	output := f.shuffleList(input)
	prove := f.newProveJob(f.linkStages(input, output))
	prove.Position = 1
	own, stage := expectResult[job.Done](f, prove), prove.Stages[0]
	listJobs := func(last roundrecord.Stage, firstList []byte) []job.Job {
		task := f.newTask()
		return []job.Job{
			job.VerifyChain{Task: task, Last: last, FirstList: f.putFile(job.ListFile, 0, firstList), LastList: f.putFile(job.ListFile, self, output)},
			job.AddProof{Task: task, Proof: prove.Proof, Record: roundrecord.ShuffleProof{Round: 1, Chain: stage.ID(), Position: 1, Operator: self, Proof: own.Hashes[0]}},
		}
	}
	expectResult[job.Done](f, listJobs(stage, input)...)
	expectResult[job.Rejected](f, listJobs(stage, encryptList())...)
	otherStage := stage
	otherStage.Epoch++
	expectResult[job.Rejected](f, listJobs(otherStage, input)...)
}

// The gate compares these hashes with the signed ones.
func TestVerdictNamesTheFilesThatWereRead(t *testing.T) {
	f, input := newFixture(t), encryptList()
	shuffled := prooftest.StageProver{Key: keys.Committee.GetPublicKey()}.Shuffle(input)
	last, task := f.linkStages([]byte("claimed input"), []byte("claimed output"))[0], f.newTask()
	proof := shuffled.Prove(last.GetChain(protocol.Hash{}), 1, 1).Proof
	verdict := expectResult[job.Done](f,
		job.VerifyChain{Task: task, Last: last, FirstList: f.putFile(job.ListFile, 0, input), LastList: f.putFile(job.ListFile, 1, shuffled.Output)},
		job.AddProof{Task: task, Proof: f.putFile(job.ProofFile, 1, proof), Record: roundrecord.ShuffleProof{Position: 1, Operator: 1}},
	).Verdict
	if verdict.FirstList != contenthash.Sum(input) || verdict.LastList != contenthash.Sum(shuffled.Output) || verdict.Proofs[0].Proof != contenthash.Sum(proof) {
		t.Errorf("verdict %+v, expected the hashes of the files", verdict)
	}
}

// The verifier reads the own proof's points after a later Shuffle has recycled the blocks of its secrets.
func TestOwnProjectionsOutliveTheirSecrets(t *testing.T) {
	f := newFixture(t)
	listJobs := func(cheater int) []job.Job {
		defer f.shuffleList(encryptList())
		return f.runChain(cheater)
	}
	expectResult[job.Done](f, listJobs(0)...)
	expectResult[job.Rejected](f, listJobs(1)...)
	expectResult[job.Rejected](f, listJobs(3)...)
}

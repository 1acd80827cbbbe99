package operator

import (
	"errors"
	"fmt"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/machine/publish"
	"petrel.example/petrel/internal/machine/release"
	"petrel.example/petrel/internal/machine/replica"
	"petrel.example/petrel/internal/machine/rotation"
	"petrel.example/petrel/internal/peer/transport"
	"petrel.example/petrel/internal/roundrecord"
)

// receiveFrame routes a peer's frame to the part that handles its stream.
func (n *node) receiveFrame(sender int, stream transport.Stream, frame []byte) {
	if stream == transport.Data {
		n.admission.ReceiveFrame(sender, frame)
		return
	}
	err := n.loop.ReceiveMessage(sender, frame)
	if err != nil && !errors.Is(err, replica.ErrUnknownMessage) { // A later release may send other kinds.
		n.operator.metrics.malformedMessages.WithLabelValues(n.operator.getOperatorName(sender)).Inc()
	}
}

// startJob routes each job to the service that runs it.
func (n *node) startJob(spec machine.Job) {
	n.reporter.recordJob(spec)
	switch spec := spec.(type) {
	case release.Barrier:
		n.loop.AddResult(spec)
	case intake.IndexBatch:
		n.admission.Start(spec)
		n.inputSets.Start(spec)
	case intake.SetWindow, intake.IndexExcessBatch, intake.MarkDelivered, intake.AuditLabel, intake.IssueReceipts, intake.SendBatches,
		intake.BodyOnWorkers, intake.BodyRestored:
		n.admission.Start(spec)
	case intake.BuildInputSet, intake.SubtractInputSet:
		n.inputSets.Start(spec)
	case job.PrepareShare, job.EncryptShare, job.CreateShare, job.CreateCheckShare:
		if n.keyring.HasShare(spec.(interface{ GetTask() job.Task }).GetTask().Round) {
			n.mixer.Start(spec.(job.Job))
		}
	case rotation.Job:
		n.keyring.Start(spec)
	case job.Job:
		n.mixer.Start(spec)
	case publish.PrepareTranscript, publish.WriteTranscript, publish.PublishRounds, publish.ReadHeaders, roundrecord.Evidence:
		n.archive.Start(spec)
	default:
		panic(fmt.Sprintf("operator: no service runs jobs of type %T", spec))
	}
}

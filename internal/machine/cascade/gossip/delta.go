package gossip

import (
	"slices"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/workspace"
)

// A round of n operators has about n² records. So a peer that has every earlier Status of this operator gets only
// the changes of the records and files. Any other peer gets them all, and says when it is synchronized again.

// sendToPeers sends status, which follows previous.
func (e *Exchange) sendToPeers(status, previous Status) {
	var synchronized machine.OperatorSet
	for peer := range e.env.GetPeers().All() {
		if e.byPeer[peer].SynchronizedPeers.Contains(e.env.Self) && previous.Sequence != 0 {
			synchronized.Add(peer)
		}
	}
	if synchronized == 0 {
		e.env.Broadcast(status)
		return
	}
	delta := status
	delta.IsDelta, delta.RecordIDs = true, status.RecordIDs[len(previous.RecordIDs):]
	delta.Files, delta.DroppedFiles = subtractFiles(status.Files, previous.Files), subtractFiles(previous.Files, status.Files)
	if synchronized == e.env.GetPeers() {
		e.env.Broadcast(delta)
		return
	}
	for peer := range e.env.GetPeers().All() {
		if synchronized.Contains(peer) {
			e.env.Send(peer, delta)
		} else {
			e.env.Send(peer, status)
		}
	}
}

// expandStatus returns status with all records and files that sender is known to have. After a lost
// Status that is incomplete, as if this one were late, until sender has answered with a whole one.
func (e *Exchange) expandStatus(sender int, status Status) Status {
	previous := e.byPeer[sender]
	if !status.IsDelta {
		e.synchronizedPeers.Add(sender)
		status.RecordIDs = slices.Clip(status.RecordIDs) // The next delta must not append to the sender's array.
		return status
	}
	if status.Sequence != previous.Sequence+1 {
		e.synchronizedPeers.Remove(sender)
	}
	status.RecordIDs = append(previous.RecordIDs, status.RecordIDs...)
	kept := previous.Files
	if len(status.Files)+len(status.DroppedFiles) > 0 {
		kept = subtractFiles(kept, slices.Concat(status.Files, status.DroppedFiles))
	}
	status.Files, status.DroppedFiles = append(kept, status.Files...), nil
	return status
}

// subtractFiles returns a new slice.
func subtractFiles(files, subtracted []workspace.HeldFile) (rest []workspace.HeldFile) {
	isSubtracted := make(map[workspace.HeldFile]bool, len(subtracted))
	for _, file := range subtracted {
		isSubtracted[file] = true
	}
	for _, file := range files {
		if !isSubtracted[file] {
			rest = append(rest, file)
		}
	}
	return rest
}

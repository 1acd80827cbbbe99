package replica

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/publish"
	"petrel.example/petrel/internal/machine/recovery"
	"petrel.example/petrel/internal/machine/rotation"
	"petrel.example/petrel/protocol"
)

// rosterKey holds the first label of the roster to which all records belong. The first roster has no such record.
const rosterKey = "replica/roster"

// ErrLaterRoster means that the store belongs to a later roster than the one that the operator knows.
var ErrLaterRoster = errors.New("the data directory belongs to a later roster")

// ListRosterStartWrites returns the writes that make a store belong to the roster of configuration.Network(), or nil
// if it does. They replace all records of the previous roster, so that no replica sees two, and must be applied
// atomically. header is the last one of the previous roster, and configuration is that of header. getRecord
// returns nil for a missing record.
func ListRosterStartWrites(
	header protocol.SignedHeader, configuration *protocol.Configuration, getRecord func(key string) []byte,
) ([]machine.Write, error) {
	network, storedLabel := configuration.Network(), uint64(1)
	firstLabel := network.GetFirstLabel()
	if stored := getRecord(rosterKey); stored != nil {
		if err := machine.Decode(stored, &storedLabel); err != nil {
			return nil, err
		}
	}
	if storedLabel == firstLabel {
		return nil, nil
	} else if storedLabel > firstLabel {
		return nil, fmt.Errorf("%w, from label %d", ErrLaterRoster, storedLabel)
	}
	records, err := publish.CreateRosterRecords(header, configuration, getRecord)
	if err != nil {
		return nil, err
	}
	hasApproval := getRecord(rotation.FormatApprovedKey(network.GetRosterID())) != nil
	lossRecords, err := recovery.CreateRosterRecords(network, hasApproval, getRecord)
	if err != nil {
		return nil, err
	}
	maps.Copy(records, lossRecords)
	if records[rosterKey] = machine.Encode(firstLabel); getRecord(haltedKey) != nil {
		records[haltedKey] = getRecord(haltedKey)
	}
	writes := []machine.Write{{IsPrefixDelete: true}}
	for _, key := range slices.Sorted(maps.Keys(records)) {
		writes = append(writes, machine.Write{Key: key, Value: records[key]})
	}
	return writes, nil
}

// OfferRosterKey adds the untrusted amendment to the pending ones, if it is a roster key that the next round can adopt.
func (r *Replica) OfferRosterKey(amendment protocol.Amendment) {
	if amendment.IsRosterKey() {
		r.amendments.receive(amendment)
	}
}

// receiveRosterKey takes a key only with all its approvals, whose indexes are not those of this roster.
func (p *amendmentPool) receiveRosterKey(amendment protocol.Amendment) {
	pendingCount := 0
	for _, pending := range p.pending {
		if pending.IsRosterKey() {
			pendingCount++
		}
	}
	digest := amendment.Digest()
	if pendingCount < maxPendingApprovals && p.find(digest) < 0 && p.checkPending(amendment) == nil &&
		amendment.Verify(p.env.Keys) == nil {
		p.pending = append(p.pending, amendment)
		p.env.Put(amendmentPrefix+digest.String(), amendment)
	}
}

// keepOneRoster drops from the amendments for a seal all that have a roster, but for the one that expires last.
func keepOneRoster(amendments []protocol.Amendment) []protocol.Amendment {
	var kept protocol.Amendment
	for _, amendment := range amendments {
		if amendment.Roster != nil && amendment.ExpiryRound > kept.ExpiryRound {
			kept = amendment
		}
	}
	return slices.DeleteFunc(amendments, func(a protocol.Amendment) bool { return a.Roster != nil && a.Digest() != kept.Digest() })
}

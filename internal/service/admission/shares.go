package admission

import (
	"slices"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/protocol"
)

// This file keeps a part of each round for each issuer, so that no wallet can crowd out another.
// An issuer's number is its index in the label's Settings.Issuers, and the next number stands for unsigned submissions.
// journal/issuer-shares.md has the alternatives.

// reservedShareDivisor makes the shares a quarter of a round in all. The share of an idle issuer stays empty.
const reservedShareDivisor = 4

var problemShareFull = wire.NewProblem(wire.CodeRoundFull, "the round is full, apart from other issuers' shares").
	WithRetryAfter(backlogRetryDelay)

// issuerRoom limits the new submissions of one issuer, within the labelRoom.
type issuerRoom struct {
	_                         struct{} `cbor:",toarray"`
	Capacity, TransitCapacity int
}

// countSenders returns the number of parties that compete for a round.
func countSenders(settings protocol.Settings) int {
	if settings.OpenAdmission {
		return len(settings.Issuers) + 1
	}
	return len(settings.Issuers)
}

// countReservedRows returns the unused part of the shares of label. It stays open beyond max_round_size,
// because a malicious entry, or one that lags the others, can let an issuer take more than the reserves leave.
func (s *Service) countReservedRows(current conditions, label uint64) int {
	settings := current.window.Configuration.Settings(label)
	if countSenders(settings) < 2 {
		return 0
	}
	_, totalReserve := listReserves(settings, s.countByIssuer(current, label, false), settings.MaxRoundSize)
	return totalReserve
}

// countByIssuer returns the number of each issuer's IDs in label, or only of those after its cutoff.
func (s *Service) countByIssuer(current conditions, label uint64, onlyLate bool) map[protocol.PublicKey]int {
	counts := map[protocol.PublicKey]int{}
	for number, issuer := range current.window.Configuration.Settings(label).Issuers {
		counts[issuer] = s.index.countIssuerIDs(label, uint16(number), onlyLate)
	}
	return counts
}

// listReserves returns the unused share of limit rows for each issuer number, and their sum.
func listReserves(
	settings protocol.Settings, countsByIssuer map[protocol.PublicKey]int, limit int,
) (reserves []int, totalReserve int) {
	share := min(limit, settings.MaxRoundSize) / (reservedShareDivisor * countSenders(settings))
	reserves = make([]int, len(settings.Issuers)+1)
	for number, issuer := range settings.Issuers {
		reserves[number] = max(share-countsByIssuer[issuer], 0)
		totalReserve += reserves[number]
	}
	return reserves, totalReserve
}

// numberIssuers sets the issuerNumber of each candidate whose label has shares. It verifies no signature.
func (v *verifier) numberIssuers(candidates []*candidate) {
	window := v.window.Load()
	for _, label := range listLabels(candidates) {
		if window == nil || countSenders(window.Configuration.Settings(label)) < 2 {
			continue
		}
		issuers, numbers := window.Configuration.Settings(label).Issuers, map[[8]byte]uint16{}
		for _, c := range candidates {
			if c.id.Label != label || c.problem != nil {
				continue
			}
			number, isCached := numbers[c.submission.GetIssuerID()]
			if !isCached {
				number = min(uint16(slices.IndexFunc(issuers, c.submission.NamesIssuer)), uint16(len(issuers)))
				numbers[c.submission.GetIssuerID()] = number
			}
			c.issuerNumber, c.hasIssuerNumber = number, true
		}
	}
}

// listIssuerNumbers returns nil for the candidates of a label without shares.
func listIssuerNumbers(candidates []*candidate) (numbers []uint16) {
	for _, c := range candidates {
		if !c.hasIssuerNumber {
			return nil
		}
		numbers = append(numbers, c.issuerNumber)
	}
	return numbers
}

// limitByShares lowers capacities, which has an entry for each issuer number, to what a limit leaves that issuer.
// usedCount of the limit's rows are taken, countsByIssuer of them by each issuer, and freeCount are left.
func limitByShares(
	capacities []int,
	settings protocol.Settings,
	countsByIssuer map[protocol.PublicKey]int,
	usedCount, freeCount int,
) {
	reserves, totalReserve := listReserves(settings, countsByIssuer, usedCount+freeCount)
	for number, reserve := range reserves {
		capacities[number] = min(capacities[number], reserve+max(freeCount-totalReserve, 0))
	}
}

// getIssuerRooms returns the room of each issuer number, or nil if the label has no shares. It needs laneMutex.
// max_round_size limits a label, and the mixing capacity a round, which also takes the late submissions of the label
// before.
func (s *Service) getIssuerRooms(current conditions, label uint64, capacity int) (rooms []issuerRoom) {
	settings, closedRound := current.window.Configuration.Settings(label), current.window.ClosedRound
	if countSenders(settings) < 2 {
		return nil
	}
	round := max(label, closedRound+1)
	labelCounts, roundCounts := s.countByIssuer(current, label, false), s.countByIssuer(current, round, false)
	if round == closedRound+1 {
		for issuer, lateCount := range s.countByIssuer(current, closedRound, true) {
			roundCounts[issuer] += lateCount
		}
	}
	capacities, labelCount := slices.Repeat([]int{capacity}, len(settings.Issuers)+1), s.CountSubmissions(label)
	limitByShares(capacities, settings, labelCounts, labelCount, settings.MaxRoundSize-labelCount)
	mixingCapacity, _ := s.getMixingCapacity(current, label)
	limitByShares(capacities, settings, roundCounts, s.index.countRoundRows(round, closedRound), mixingCapacity)

	// The other entries have not counted what is in transit. Each may use its part of the rest, so all stop near the
	// reserves.
	entryCount, transitCount := s.config.Network.OperatorCount(), s.openLane(label).countInTransit(time.Now())
	for _, capacity := range capacities {
		transitCapacity := max(capacity/entryCount, 1) - transitCount
		rooms = append(rooms, issuerRoom{Capacity: capacity, TransitCapacity: min(max(transitCapacity, 0), capacity)})
	}
	return rooms
}

// checkShare returns the refusal of a new submission, which follows acceptedCount others of its issuer.
func (l labelRoom) checkShare(issuerNumber uint16, acceptedCount int) *wire.Problem {
	if int(issuerNumber) >= len(l.Issuers) {
		return nil
	} else if room := l.Issuers[issuerNumber]; acceptedCount >= room.Capacity {
		return problemShareFull
	} else if acceptedCount >= room.TransitCapacity {
		return problemPaced
	}
	return nil
}

// fitsShares reports whether checkShare accepts each submission of a batch. It ignores the copies, which are last.
func (l labelRoom) fitsShares(issuerNumbers []uint16, copyCount int) bool {
	counts := make([]int, protocol.MaxIssuerCount+1)
	for _, number := range issuerNumbers[:max(len(issuerNumbers)-copyCount, 0)] {
		if l.checkShare(number, counts[number]) != nil {
			return false
		}
		counts[number]++
	}
	return true
}

package bulk

import "petrel.example/petrel/internal/peer/link"

// offerKey identifies one peer's copy of a file.
type offerKey struct {
	Name
	peer int
}

type offer struct {
	class    link.Class
	sentSize int64
}

// Offer lets peer fetch the named file once in class. Of several offers, the most urgent counts.
// All other requests are answered in link.Spare. They are not refused, because an honest peer
// fetches again after a restart or a disk fault, and would blame this operator.
func (s *Store) Offer(name Name, peer int, class link.Class) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	key := offerKey{name, peer}
	if s.offers[key] == nil {
		s.offers[key] = &offer{class: class}
	}
	s.offers[key].class = min(s.offers[key].class, class)
}

// chargeOffer returns the class of the next size bytes of a file that owns ownedSize bytes. An offer covers a
// quarter more than that for all the peer's workers together, for the bytes in flight when a download is restarted.
func (s *Store) chargeOffer(key offerKey, size, ownedSize int64) link.Class {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	offer := s.offers[key]
	if offer == nil || offer.sentSize >= ownedSize+ownedSize/4 {
		return link.Spare
	}
	offer.sentSize += size
	return offer.class
}

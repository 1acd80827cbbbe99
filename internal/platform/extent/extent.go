// Package extent computes with sets of byte offsets.
package extent

import (
	"slices"
	"sort"
)

// Extent is the bytes of a file from offset Start up to End.
type Extent struct{ Start, End int64 }

// GetSize returns the number of bytes in e.
func (e Extent) GetSize() int64 { return max(e.End-e.Start, 0) }

// Set is a list of non-empty extents in ascending order, of which no two overlap or touch.
type Set []Extent

// NewSet returns the set of the offsets from start up to end.
func NewSet(start, end int64) Set { return Set(nil).Add(Extent{start, end}) }

// Add returns the union of s and added. Like append, it may modify s.
func (s Set) Add(added Extent) Set {
	if added.GetSize() == 0 {
		return s
	}
	first := sort.Search(len(s), func(i int) bool { return s[i].End >= added.Start })
	end := sort.Search(len(s), func(i int) bool { return s[i].Start > added.End })
	if first < end {
		added = Extent{min(added.Start, s[first].Start), max(added.End, s[end-1].End)}
	}
	return slices.Replace(s, first, end, added)
}

// GetSize returns the number of bytes in s.
func (s Set) GetSize() (size int64) {
	for _, e := range s {
		size += e.GetSize()
	}
	return size
}

// Find returns the index of the first extent that ends after offset, or len(s).
func (s Set) Find(offset int64) int {
	return sort.Search(len(s), func(i int) bool { return s[i].End > offset })
}

// skipTo returns s without the extents that end at or before offset.
func (s Set) skipTo(offset int64) Set { return s[s.Find(offset):] }

// Contains reports whether every byte of e is in s.
func (s Set) Contains(e Extent) bool {
	rest := s.skipTo(e.Start)
	return e.GetSize() == 0 || len(rest) > 0 && rest[0].Start <= e.Start && e.End <= rest[0].End
}

// Intersect returns the offsets that are in both s and other.
func (s Set) Intersect(other Set) (common Set) {
	for _, e := range other {
		for _, own := range s.skipTo(e.Start) {
			if own.Start >= e.End {
				break
			}
			common = append(common, Extent{max(own.Start, e.Start), min(own.End, e.End)})
		}
	}
	return common
}

// Subtract returns the offsets of s that are not in other.
func (s Set) Subtract(other Set) (rest Set) {
	for _, e := range s {
		for _, removed := range other.Intersect(Set{e}) {
			rest = rest.Add(Extent{e.Start, removed.Start})
			e.Start = removed.End
		}
		rest = rest.Add(e)
	}
	return rest
}

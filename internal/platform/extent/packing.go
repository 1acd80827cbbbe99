package extent

import "sort"

// Packing stores the extents of a Set one after another. A position is an offset in that concatenation.
type Packing struct {
	extents Set
	// positions has the position of each extent's first byte, and then the total size.
	positions []int64
}

// NewPacking returns the packing of extents, which the caller must not modify afterwards.
func NewPacking(extents Set) Packing {
	p := Packing{extents, make([]int64, len(extents)+1)}
	for index, e := range extents {
		p.positions[index+1] = p.positions[index] + e.GetSize()
	}
	return p
}

// GetSize returns the number of packed bytes.
func (p Packing) GetSize() int64 { return p.positions[len(p.extents)] }

// GetPosition returns the number of packed bytes whose offset is below offset.
func (p Packing) GetPosition(offset int64) int64 {
	index := p.extents.Find(offset)
	if index == len(p.extents) {
		return p.GetSize()
	}
	return p.positions[index] + max(offset-p.extents[index].Start, 0)
}

// Locate returns the offsets of the byte at position and of the rest of its extent. position is below GetSize.
func (p Packing) Locate(position int64) Extent {
	index := sort.Search(len(p.extents), func(index int) bool { return p.positions[index+1] > position })
	return Extent{p.extents[index].Start + position - p.positions[index], p.extents[index].End}
}

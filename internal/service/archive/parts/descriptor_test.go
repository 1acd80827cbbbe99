package parts

import "testing"

func FuzzParseDescriptor(f *testing.F) {
	f.Add([]byte(`{"version":1,"size":9,"parts":[{"name":"a","extents":[[0,3],[6,9]]},{"name":"b","extents":[[3,6]]}]}`))
	f.Add([]byte(`{"version":1,"size":9,"parts":[{"name":"a","extents":[[-3,6]]}]}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		d, err := parseDescriptor(text)
		for _, p := range d.Parts {
			for _, e := range p.getExtents() {
				if err == nil && (e.Start < 0 || e.End > d.Size) {
					t.Errorf("extent %v was accepted for %d bytes", e, d.Size)
				}
			}
		}
	})
}

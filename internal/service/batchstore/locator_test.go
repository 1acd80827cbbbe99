package batchstore

import (
	"context"
	"slices"
	"testing"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// The first worker has a body from the previous layout, whose header the coordinator stores only after the listing.
func TestRepairCopiesABodyWhoseHeaderIsStoredLater(t *testing.T) {
	for name, test := range map[string]struct {
		window           *intake.Window
		expectedIsCopied bool
	}{
		"first round":       {&intake.Window{}, true},
		"needed label":      {&intake.Window{PublishedRound: 3}, true},
		"obsolete label":    {&intake.Window{PublishedRound: 4}, false},
		"before any window": {nil, false},
	} {
		t.Run(name, func(t *testing.T) {
			endpoints := slices.Repeat([]pool.Endpoint{{Address: "worker:1", Weight: 1}}, 2)
			coordinator, layouts := pool.NewLocalLayouts(t.Context(), endpoints...)
			var disks []*Disk
			for _, layout := range layouts {
				disk := cryptotest.Must(OpenDisk(t.TempDir(), func(err error) { t.Error(err) }))
				defer disk.Close()
				StartHolder(layout, disk, func(context.Context, []Body) error { return nil })
				disks = append(disks, disk)
			}
			header := protocol.BatchHeader{Label: 3, Source: 2, Count: 1, Body: protocol.Hash{1}}
			if err := disks[0].putBodies([]Body{{Key: NewKey(header), Data: []byte{1}}}); err != nil {
				t.Fatal(err)
			}
			locator := &Locator{remote: map[roundrecord.Tip]Key{}}
			if test.window != nil {
				locator.SetWindow(*test.window)
			}
			locator.SetLayout(coordinator)
			if err := locator.RepairLayout(t.Context(), coordinator); err != nil {
				t.Fatal(err)
			}
			locator.AddBatch(header)
			isCopied := slices.Contains(disks[1].listKeys(), NewKey(header))
			if isCopied != test.expectedIsCopied || !locator.HasAllBodies() {
				t.Errorf("isCopied is %t and HasAllBodies is %t, expected %t and true",
					isCopied, locator.HasAllBodies(), test.expectedIsCopied)
			}
		})
	}
}

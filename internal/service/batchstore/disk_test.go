package batchstore

import (
	"slices"
	"testing"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/protocol"
)

func TestDiskKeepsBodiesUntilTheirLabelIsDeleted(t *testing.T) {
	directory := t.TempDir()
	openDisk := func() *Disk { return cryptotest.Must(OpenDisk(directory, func(err error) { t.Error(err) })) }
	var bodies []Body
	for _, label := range []uint64{1, 2, 10} {
		bodies = append(bodies, Body{Key: Key{Label: label, BodyHash: protocol.Hash{byte(label)}}, Data: []byte{byte(label)}})
	}
	disk := openDisk()
	for _, err := range []error{disk.putBodies(bodies), disk.DeleteLabelsBelow(2), disk.Close()} {
		if err != nil {
			t.Fatal(err)
		}
	}
	disk = openDisk()
	defer disk.Close()
	for _, body := range bodies {
		data, err := disk.readBody(body.Key)
		isKept := body.Key.Label >= 2
		if slices.Contains(disk.listKeys(), body.Key) != isKept || slices.Equal(data, body.Data) != isKept {
			t.Errorf("label %d: keys %v, data %v, error %v", body.Key.Label, disk.listKeys(), data, err)
		}
	}
}

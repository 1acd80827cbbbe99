package batchstore

import (
	"slices"
	"sync"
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

func TestConcurrentPutsReturnOnlyOnceTheirBodyIsStored(t *testing.T) {
	disk := cryptotest.Must(OpenDisk(t.TempDir(), func(err error) { t.Error(err) }))
	defer disk.Close()
	var writers sync.WaitGroup
	for writer := range byte(16) {
		writers.Go(func() {
			for index := range byte(20) {
				body := Body{Key: Key{Label: 1, BodyHash: protocol.Hash{writer, index}}, Data: []byte{writer, index}}
				putErr := disk.putBodies([]Body{body})
				if data, err := disk.readBody(body.Key); putErr != nil || !slices.Equal(data, body.Data) {
					t.Errorf("body %v is %v, with the errors %v and %v", body.Data, data, putErr, err)
				}
			}
		})
	}
	writers.Wait()
}

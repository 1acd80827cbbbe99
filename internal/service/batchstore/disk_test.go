package batchstore

import (
	"os"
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

// A damaged or torn segment loses bodies, and never returns a wrong one. Later bodies survive a restart.
func TestDamagedSegmentsKeepOnlyIntactBodies(t *testing.T) {
	var bodies []Body
	for index := range byte(3) {
		bodies = append(bodies, Body{Key: Key{Label: 1, BodyHash: protocol.Hash{index}}, Data: []byte{index, 7, 7}})
	}
	recordSize := recordHeaderSize + len(bodies[0].Data)
	for offset := range 2 * recordSize {
		directory, failureCount := t.TempDir(), 0
		openDisk := func() *Disk { return cryptotest.Must(OpenDisk(directory, func(error) { failureCount++ })) }
		disk := openDisk()
		if err := disk.putBodies(bodies[:2]); err != nil {
			t.Fatal(err)
		}
		path := disk.segments[0].Name()
		content := cryptotest.Must(os.ReadFile(path))
		if content[offset] ^= 1; offset%2 == 1 {
			content = content[:offset]
		}
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		damaged := bodies[offset/recordSize]
		if data, err := disk.readBody(damaged.Key); err == nil || failureCount != 1 {
			t.Fatalf("offset %d: read %v with failureCount=%d, expected one failure", offset, data, failureCount)
		}
		disk.Close()

		disk = openDisk()
		keys := disk.listKeys()
		if slices.Contains(keys, damaged.Key) || offset >= recordSize && !slices.Contains(keys, bodies[0].Key) {
			t.Fatalf("offset %d: keys %v", offset, keys)
		}
		if err := disk.putBodies(bodies); err != nil {
			t.Fatal(err)
		}
		disk.Close()
		disk = openDisk()
		for _, body := range bodies {
			if data, err := disk.readBody(body.Key); !slices.Equal(data, body.Data) {
				t.Fatalf("offset %d: body %v is %v: %v", offset, body.Data, data, err)
			}
		}
		disk.Close()
	}
}

package keyring_test

import (
	"os"
	"syscall"
	"testing"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/machine/rotation"
	"petrel.example/petrel/protocol"
)

// A read of a FIFO blocks like one of a file on an unreachable server.
func TestBlockedCopyDirectoryDelaysNoOtherErasure(t *testing.T) {
	members, job := deal(t)
	m := members[0]
	keyID := runJob[rotation.ShareStored](m, job).KeyID
	paths := m.waitForFiles(1)
	m.Close()
	cryptotest.Must(0, os.Remove(paths[1]))
	cryptotest.Must(0, syscall.Mkfifo(paths[1], 0o600))
	m = startMember(t, 1, m.Directories...)
	m.Start(newKeys(keyID, 1))
	writer := cryptotest.Must(os.OpenFile(paths[1], os.O_WRONLY, 0)) // It returns once the service reads.
	defer writer.Close()
	defer os.Remove(paths[1])

	m.Start(newKeys(keyID, 49, protocol.KeyEpoch{ID: protocol.Hash{1}, FirstLabel: 50}))
	m.waitUntil("the erasure in the first directory", func() bool { _, err := os.Stat(paths[0]); return err != nil })
	m.waitUntil("a report of the blocked directory", m.HasFailed)
}

package transport

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"
)

func TestHistoryDeliversEveryFrameUnchanged(t *testing.T) {
	sizes := []int{0, minHistoryFrameSize - 1, minHistoryFrameSize, 1000, maxHistoryFrameSize, maxHistoryFrameSize + 1}
	generateFrame := rapid.Custom(func(t *rapid.T) []byte {
		return bytes.Repeat([]byte{rapid.ByteMax(5).Draw(t, "content")}, rapid.SampledFrom(sizes).Draw(t, "size"))
	})
	rapid.Check(t, func(t *rapid.T) {
		var connection bytes.Buffer
		writer, reader := bufio.NewWriter(&connection), bufio.NewReader(&connection)
		sender, receiver := newHistoryWriter(), newHistoryReader(t.Context())
		receiver.limiter.SetLimit(1e12)
		for index, frame := range rapid.SliceOfN(generateFrame, 40, 80).Draw(t, "frames") {
			sender.bufferFrame(writer, frame)
			writer.Flush()
			if received, err := receiver.readFrame(reader, MaxFrameSize); err != nil || !bytes.Equal(received, frame) {
				t.Fatalf("frame %d has %d bytes and error %v, expected %d bytes", index, len(received), err, len(frame))
			}
			if receiver.size > historyCapacity || len(sender.addedCounts) > len(sender.frames) {
				t.Fatalf("%d bytes in the history, and %d hashes of %d frames", receiver.size, len(sender.addedCounts), len(sender.frames))
			}
		}
	})
}

func TestHistoryReleasesItsFramesAfterItsLifetime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var connection bytes.Buffer
		writer, reader := bufio.NewWriter(&connection), bufio.NewReader(&connection)
		sender, receiver := newHistoryWriter(), newHistoryReader(t.Context())
		transfer := func(expectedFrameCount int, frames ...[]byte) {
			t.Helper()
			for _, frame := range frames {
				sender.bufferFrame(writer, frame)
				writer.Flush()
				if received, err := receiver.readFrame(reader, MaxFrameSize); err != nil || !bytes.Equal(received, frame) {
					t.Fatalf("received %q and error %v, expected %q", received, err, frame)
				}
			}
			if len(sender.frames) != expectedFrameCount || len(receiver.frames) != expectedFrameCount {
				t.Fatalf("the sender holds %d frames and the receiver %d, expected %d", len(sender.frames), len(receiver.frames), expectedFrameCount)
			}
		}
		first, second := bytes.Repeat([]byte("a"), 100), bytes.Repeat([]byte("b"), 100)
		transfer(2, first, second, first)
		time.Sleep(historyLifetime)
		transfer(1, second, second)
		time.Sleep(historyLifetime)
		transfer(0, nil)
	})
}

func TestRepeatedControlFramesCrossTheLinkOnce(t *testing.T) {
	t.Parallel()
	const frameSize, repeatCount = 50_000, 40
	nodes := startNodes(t, newConfigs(2))
	for index := range 2 * repeatCount {
		expectDelivery(t, nodes[0], nodes[1], strings.Repeat("ab"[index%2:][:1], frameSize))
	}
	if size := nodes[1].peers[1].bytesReceived.Load(); size > 3*frameSize {
		t.Errorf("received %d bytes, expected two frames of %d and the handshakes", size, frameSize)
	}
}

func TestReferencesAreCheckedAndLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const repeatCount = 3 * maxRepeatRate / maxHistoryFrameSize
		var connection bytes.Buffer
		writeFrame(bufio.NewWriter(&connection), make([]byte, maxHistoryFrameSize))
		connection.Write(bytes.Repeat(binary.BigEndian.AppendUint32(nil, referenceFlag), repeatCount))
		connection.Write(binary.BigEndian.AppendUint32(nil, referenceFlag+1))
		receiver, reader, startTime := newHistoryReader(t.Context()), bufio.NewReader(&connection), time.Now()
		for range 1 + repeatCount {
			if _, err := receiver.readFrame(reader, MaxFrameSize); err != nil {
				t.Fatal(err)
			}
		}
		if _, err := receiver.readFrame(reader, MaxFrameSize); err == nil || time.Since(startTime) < 2*time.Second {
			t.Errorf("error %v after %v, expected an invalid reference after more than 2 s", err, time.Since(startTime))
		}
	})
}

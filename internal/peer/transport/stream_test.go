package transport

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

func TestFramesArriveInOrderOnBothStreams(t *testing.T) {
	t.Parallel()
	nodes := startNodes(t, newConfigs(3))
	sizes := []int{1, 4095, 4096, streamBufferSize + 1, MaxFrameSize}
	for stream := range streamCount {
		for _, size := range sizes {
			nodes[0].Broadcast(stream, bytes.Repeat([]byte{byte(size)}, size))
		}
		for _, recipient := range nodes[1:] {
			for _, size := range sizes {
				d := receiveValue(t, recipient.deliveries)
				if d.sender != 1 || d.stream != stream || !bytes.Equal(d.frame, bytes.Repeat([]byte{byte(size)}, size)) {
					t.Fatalf("received %d bytes from %d on stream %d, expected %d from 1 on %d", len(d.frame), d.sender, d.stream, size, stream)
				}
			}
		}
	}
	nodes[0].waitForStatus(t, 2, func(s PeerStatus) bool { return s.BytesSent > 2*MaxFrameSize && s.BytesReceived < 1<<16 })
	nodes[1].waitForStatus(t, 1, func(s PeerStatus) bool { return s.BytesReceived > 2*MaxFrameSize && s.BytesSent < 1<<16 })
}

func TestSendRefusesInvalidFrames(t *testing.T) {
	n := listenNode(t, newConfigs(2)[0])
	for name, isQueued := range map[string]bool{
		"empty":     n.Send(2, Control, nil),
		"oversized": n.Send(2, Data, make([]byte, MaxFrameSize+1)),
		"to self":   n.Send(1, Control, []byte{1}),
		"outsider":  n.Send(3, Control, []byte{1}),
	} {
		if isQueued {
			t.Errorf("%s: frame was queued", name)
		}
	}
}

func TestBlockedDataStreamIsBoundedAndDoesNotDelayControl(t *testing.T) {
	t.Parallel()
	configs, controlFrames := newConfigs(2), make(chan []byte, 1)
	configs[1].Receive = func(_ int, stream Stream, frame []byte) {
		if stream == Data {
			<-t.Context().Done()
		} else {
			controlFrames <- frame
		}
	}
	sender, frame := startNodes(t, configs)[0], make([]byte, 1<<20)
	queuedSize := 0
	for range 1000 {
		if sender.Send(2, Data, frame) {
			queuedSize += len(frame)
		}
	}
	if limit := 3 * queueLimits[Data]; queuedSize > limit {
		t.Errorf("accepted %d bytes for a blocked peer, expected at most %d", queuedSize, limit)
	}
	sender.Send(2, Control, []byte("vote"))
	if frame := receiveValue(t, controlFrames); string(frame) != "vote" {
		t.Errorf("received %q", frame)
	}
}

func TestStreamReconnectsAfterSilentPartition(t *testing.T) {
	t.Parallel()
	configs := newConfigs(2)
	recipient := listenNode(t, configs[1])
	link := startProxy(t, recipient.GetListenAddress())
	configs[0].Overrides = map[int]string{2: link.address}
	sender := listenNode(t, configs[0])
	recipient.start(sender)
	sender.start(recipient)
	expectDelivery(t, sender, recipient, "before")
	link.silenceConnections()
	start := time.Now()
	expectDelivery(t, sender, recipient, "after")
	t.Logf("reconnected after %v", time.Since(start))
	if address := sender.GetPeerStatuses()[0].Address; address != link.address {
		t.Errorf("dialled %s, expected the override %s", address, link.address)
	}
}

func TestHostNamesAndIPv6(t *testing.T) {
	t.Parallel()
	for _, host := range []string{"localhost", "::1"} {
		t.Run(host, func(t *testing.T) {
			configs := newConfigs(2)
			configs[1].ListenAddress = net.JoinHostPort(host, "0")
			probe, err := net.Listen("tcp", configs[1].ListenAddress)
			if err != nil {
				t.Skip(err)
			}
			probe.Close()
			sender, recipient := listenNode(t, configs[0]), listenNode(t, configs[1])
			_, port, _ := net.SplitHostPort(recipient.GetListenAddress())
			sender.SetAddress(2, net.JoinHostPort(host, port))
			sender.start()
			recipient.start()
			expectDelivery(t, sender, recipient, host)
		})
	}
}

func TestOversizedFrameClosesTheConnection(t *testing.T) {
	t.Parallel()
	configs := newConfigs(2)
	sender, recipient := listenNode(t, configs[0]), listenNode(t, configs[1])
	recipient.start()
	sender.SetAddress(2, recipient.GetListenAddress())
	connection, err := sender.dialPeer(t.Context(), sender.peers[2], streamProtocols[Data])
	if err != nil {
		t.Fatal(err)
	}
	connection.SetDeadline(time.Now().Add(testTimeout))
	writeHello(connection, false)
	writeFrame(bufio.NewWriter(connection), make([]byte, MaxFrameSize+1))
	if _, err := io.Copy(io.Discard, connection); errors.Is(err, os.ErrDeadlineExceeded) || len(recipient.deliveries) > 0 {
		t.Errorf("read error %v with %d deliveries, expected a closed connection and none", err, len(recipient.deliveries))
	}
}

func FuzzReadFrame(f *testing.F) {
	var greeting bytes.Buffer
	writeHello(&greeting, true)
	for _, seed := range [][]byte{greeting.Bytes(), {0, 0, 0, 0}, {0, 0, 0, 2, 1}, {255, 255, 255, 255}} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		if greeting, err := readHello(bytes.NewReader(input)); err == nil && greeting.ProtocolVersion != ProtocolVersion {
			t.Errorf("accepted protocol version %d", greeting.ProtocolVersion)
		}
		frame, err := readFrame(bytes.NewReader(input), maxHelloSize)
		if err != nil {
			return
		}
		var encoded bytes.Buffer
		writeFrame(bufio.NewWriter(&encoded), frame)
		if len(frame) > maxHelloSize || !bytes.HasPrefix(input, encoded.Bytes()) {
			t.Errorf("frame %x does not encode to its input", frame)
		}
	})
}

func BenchmarkRoundTrip(b *testing.B) {
	nodes, frame := startNodes(b, newConfigs(2)), make([]byte, 200)
	for b.Loop() {
		nodes[0].Send(2, Control, frame)
		nodes[1].Send(1, Control, (<-nodes[1].deliveries).frame)
		<-nodes[0].deliveries
	}
}

func TestWaitingReplyIsNotQueuedAgain(t *testing.T) {
	t.Parallel()
	configs := newConfigs(2)
	sender, recipient := listenNode(t, configs[0]), listenNode(t, configs[1])
	for _, text := range []string{"first", "first", "second", "third"} {
		sender.SendReply(2, [32]byte{text[0]}, []byte(text))
	}
	if !sender.WouldDropReply(2, [32]byte{'f'}) || sender.WouldDropReply(2, [32]byte{'x'}) {
		t.Error("WouldDropReply is not true for exactly the waiting key")
	}
	recipient.start(sender)
	sender.start(recipient)
	for _, expected := range []string{"first", "second", "third", "first"} {
		if received := receiveValue(t, recipient.deliveries); string(received.frame) != expected || received.stream != Data {
			t.Fatalf("frame %q on stream %d, expected %q on the data stream", received.frame, received.stream, expected)
		}
		if expected == "second" {
			sender.SendReply(2, [32]byte{'f'}, []byte("first"))
		}
	}
}

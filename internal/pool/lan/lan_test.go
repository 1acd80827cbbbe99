package lan

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"net"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"pgregory.net/rapid"

	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/protocol"
)

type record struct {
	Name   string
	Data   []byte
	Pieces [][]byte
	Parts  []struct{ Data []byte }
}

const (
	echoMethod  pool.Method[record, record]     = "echo"
	sizeMethod  pool.Method[[]byte, int]        = "size"
	blockMethod pool.Method[pool.Empty, string] = "block"
)

func createHost(t testing.TB) (*Host, protocol.PublicKey) {
	publicKey, key, _ := ed25519.GenerateKey(nil)
	host, err := NewHost(key)
	if err != nil {
		t.Fatal(err)
	}
	return host, protocol.PublicKey(publicKey)
}

func startServer(t testing.TB, admit func(protocol.PublicKey, int) (Admission, error)) (string, protocol.PublicKey) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	host, key := createHost(t)
	go Serve(host, listener, admit)
	return listener.Addr().String(), key
}

func createLink(t testing.TB) *Link {
	ctx, fail := context.WithCancelCause(t.Context())
	mux := pool.NewMux(ctx)
	echoMethod.Handle(mux, func(_ context.Context, request record) (record, error) { return request, nil })
	sizeMethod.Handle(mux, func(_ context.Context, request []byte) (int, error) { return len(request), nil })
	return NewLink(ctx, fail, mux, 2)
}

func dialLink(t testing.TB, use func(int, *Connection)) *Link {
	address, key := startServer(t, func(_ protocol.PublicKey, index int) (Admission, error) {
		return Admission{Use: func(c *Connection) { use(index, c) }}, nil
	})
	host, _ := createHost(t)
	link := createLink(t)
	for index := range 2 {
		connection, err := host.Dial(t.Context(), address, key, index, new(pool.Empty))
		if err != nil {
			t.Fatal(err)
		}
		link.AddConnection(index, connection)
	}
	return link
}

func connectLinks(t testing.TB) (dialer, acceptor *Link) {
	acceptor = createLink(t)
	return dialLink(t, acceptor.AddConnection), acceptor
}

func TestValuesArriveUnchangedInBothDirections(t *testing.T) {
	dialer, acceptor := connectLinks(t)
	sizes := []int{0, 1, minAttachmentSize - 1, minAttachmentSize, maxSmallSize, maxChunkSize, 3*maxChunkSize + 1}
	slice := rapid.Map(rapid.SampledFrom(sizes), func(size int) []byte {
		data := make([]byte, size)
		rand.Read(data)
		return data
	})
	rapid.Check(t, func(t *rapid.T) {
		request := record{
			Name: "\xff", Data: slice.Draw(t, "data"), Pieces: rapid.SliceOfN(slice, 0, 3).Draw(t, "pieces"),
			Parts: []struct{ Data []byte }{{}, {slice.Draw(t, "part")}},
		}
		expected := record{request.Name, request.Data, slices.Clone(request.Pieces), slices.Clone(request.Parts)}
		responses, err := pool.RunTasks(t.Context(), 4, func(ctx context.Context, index int) (record, error) {
			return echoMethod.Call(ctx, []*Link{dialer, acceptor}[index%2], request)
		})
		if err != nil || !reflect.DeepEqual(append(responses, request), slices.Repeat([]record{expected}, 5)) {
			t.Fatalf("a response or the request differs from the original request; error %v", err)
		}
	})
}

func TestHandlerErrorKeepsItsTextAndTheLink(t *testing.T) {
	dialer, _ := connectLinks(t)
	_, err := blockMethod.Call(t.Context(), dialer, pool.Empty{})
	if err == nil || !strings.Contains(err.Error(), "no handler") {
		t.Fatalf("error %v, expected a missing handler", err)
	}
	if _, err := sizeMethod.Call(t.Context(), dialer, nil); err != nil {
		t.Fatal(err)
	}
}

func TestCancellationReachesThousandsOfBlockedHandlers(t *testing.T) {
	const callCount = 5000
	dialer, acceptor := connectLinks(t)
	var started, ended, callers sync.WaitGroup
	started.Add(callCount)
	ended.Add(callCount)
	blockMethod.Handle(acceptor.mux, func(ctx context.Context, _ pool.Empty) (string, error) {
		defer ended.Done()
		started.Done()
		<-ctx.Done()
		return "", ctx.Err()
	})
	ctx, cancel := context.WithCancel(t.Context())
	for range callCount {
		callers.Go(func() {
			if _, err := blockMethod.Call(ctx, dialer, pool.Empty{}); !errors.Is(err, context.Canceled) {
				t.Errorf("error %v, expected context.Canceled", err)
			}
		})
	}
	started.Wait()
	if _, err := sizeMethod.Call(t.Context(), dialer, nil); err != nil {
		t.Error(err)
	}
	cancel()
	ended.Wait()
	callers.Wait()
}

func TestCancellationDuringLargeRequestKeepsTheLink(t *testing.T) {
	dialer, _ := connectLinks(t)
	data := make([]byte, 16<<20)
	for delay := range 20 {
		ctx, cancel := context.WithTimeout(t.Context(), time.Duration(delay)*time.Millisecond)
		size, err := sizeMethod.Call(ctx, dialer, data)
		cancel()
		if size != len(data) && !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("size %d and error %v, expected the whole request or a timeout", size, err)
		}
	}
	if size, err := sizeMethod.Call(t.Context(), dialer, data); size != len(data) {
		t.Fatalf("size %d and error %v, expected %d", size, err, len(data))
	}
}

func TestLargeSliceIsAllocatedOnce(t *testing.T) {
	dialer, _ := connectLinks(t)
	request := record{Data: bytes.Repeat([]byte{7}, 16<<20)}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	if _, err := echoMethod.Call(t.Context(), dialer, request); err != nil {
		t.Fatal(err)
	}
	runtime.ReadMemStats(&after)
	if size, limit := after.TotalAlloc-before.TotalAlloc, uint64(len(request.Data)*5/2); size > limit {
		t.Fatalf("two transfers allocated %d bytes, expected at most %d", size, limit)
	}
}

func TestBrokenConnectionEndsBothEnds(t *testing.T) {
	dialer, acceptor := connectLinks(t)
	blockMethod.Handle(acceptor.mux, func(ctx context.Context, _ pool.Empty) (string, error) {
		dialer.streams[1].connection.Close()
		<-ctx.Done()
		return "result", nil
	})
	if _, err := blockMethod.Call(t.Context(), dialer, pool.Empty{}); err == nil {
		t.Fatal("the call succeeded on a broken link")
	}
	acceptor.mux.WaitForHandlers()
}

func TestSilenceEndsALinkAndIdlenessDoesNot(t *testing.T) {
	t.Parallel()
	idle, _ := connectLinks(t)
	silent := dialLink(t, func(_ int, c *Connection) { context.AfterFunc(t.Context(), c.Close) })
	if _, err := sizeMethod.Call(t.Context(), silent, nil); err == nil || !strings.Contains(err.Error(), "no byte") {
		t.Fatalf("error %v, expected the silence timeout", err)
	}
	if _, err := sizeMethod.Call(t.Context(), idle, nil); err != nil {
		t.Fatal(err)
	}
}

func TestDialChecksTheKeyAndReportsARefusal(t *testing.T) {
	host, hostKey := createHost(t)
	address, key := startServer(t, func(remoteKey protocol.PublicKey, greeting int) (Admission, error) {
		if remoteKey != hostKey || greeting != 2 {
			t.Errorf("greeting %d from key %v, expected 2 from %v", greeting, remoteKey, hostKey)
		}
		return Admission{}, errors.New("not a member")
	})
	if _, err := host.Dial(t.Context(), address, hostKey, 1, nil); !errors.Is(err, ErrWrongKey) {
		t.Errorf("error %v, expected ErrWrongKey", err)
	}
	_, err := host.Dial(t.Context(), address, key, 2, nil)
	if !errors.Is(err, ErrRefused) || !strings.Contains(err.Error(), "not a member") {
		t.Errorf("error %v, expected the refusal's cause", err)
	}
}

func benchmarkCalls(b *testing.B, link *Link, size int) {
	data := make([]byte, size)
	b.SetBytes(int64(size))
	b.ReportAllocs()
	for b.Loop() {
		if _, err := sizeMethod.Call(b.Context(), link, data); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkCall(b *testing.B) {
	link, _ := connectLinks(b)
	b.Run("100B", func(b *testing.B) { benchmarkCalls(b, link, 100) })
	b.Run("1MB", func(b *testing.B) { benchmarkCalls(b, link, 1e6) })
	b.Run("200MB", func(b *testing.B) { benchmarkCalls(b, link, 200e6) })
	b.Run("100B beside 200MB", func(b *testing.B) {
		go func() {
			for data := make([]byte, 200e6); b.Context().Err() == nil; {
				sizeMethod.Call(b.Context(), link, data)
			}
		}()
		benchmarkCalls(b, link, 100)
	})
}

func TestSecretResponseIsWipedAtItsSender(t *testing.T) {
	const secretMethod pool.Method[pool.Empty, pool.Secret] = "secret"
	dialer, acceptor := connectLinks(t)
	expected := []byte(rand.Text())
	sent := pool.Secret(slices.Clone(expected))
	secretMethod.Handle(acceptor.mux, func(context.Context, pool.Empty) (pool.Secret, error) { return sent, nil })
	if m, _ := encodeMessage(sent); bytes.Contains(m.segments[0], expected) {
		t.Error("the secret has passed through the codec, whose buffers are never wiped")
	}
	if received, err := secretMethod.Call(t.Context(), dialer, pool.Empty{}); err != nil || !bytes.Equal(received, expected) {
		t.Fatalf("received %q with error %v, expected %q", received, err, expected)
	}
	// The call's entry in handlers is deleted last.
	for isServing := true; isServing; runtime.Gosched() {
		isServing = false
		acceptor.handlers.Range(func(_, _ any) bool { isServing = true; return false })
	}
	if len(bytes.Trim(sent, "\x00")) > 0 {
		t.Errorf("the handler's copy is %q, expected zeros", sent)
	}
	s := acceptor.streams[0]
	s.writeFrames(func() {
		if bytes.Contains(s.writer.AvailableBuffer()[:s.writer.Available()], expected) {
			t.Error("the stream's buffer still holds the secret")
		}
	})
}

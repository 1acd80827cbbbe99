//go:build linux

package main

import (
	"io"
	"net"
	"slices"
	"syscall"
	"time"
)

// startDelayProxy forwards loopback connections to a Unix socket. It delays each request, and limits no bandwidth.
func startDelayProxy(socketPath string, delay time.Duration) (net.Listener, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	go func() {
		for wallet, err := listener.Accept(); err == nil; wallet, err = listener.Accept() {
			go forwardConnection(wallet, socketPath, delay)
		}
	}()
	return listener, nil
}

type delayedChunk struct {
	data    []byte
	dueTime time.Time
}

func forwardConnection(wallet net.Conn, socketPath string, delay time.Duration) {
	defer wallet.Close()
	server, err := net.Dial("unix", socketPath)
	if err != nil {
		return
	}
	chunks := make(chan delayedChunk, 256)
	go func() {
		defer close(chunks)
		buffer := make([]byte, 256<<10)
		for size, err := wallet.Read(buffer); err == nil; size, err = wallet.Read(buffer) {
			chunks <- delayedChunk{slices.Clone(buffer[:size]), time.Now().Add(delay)}
		}
	}()
	go func() {
		defer server.Close()
		for chunk := range chunks {
			for time.Now().Before(chunk.dueTime) { // time.Sleep rounds up to whole milliseconds.
				remaining := syscall.NsecToTimespec(time.Until(chunk.dueTime).Nanoseconds())
				syscall.Nanosleep(&remaining, nil)
			}
			server.Write(chunk.data) // After a failure, the copy below ends too.
		}
	}()
	io.Copy(wallet, server)
}

//go:build linux

package main

import (
	"io"
	"net"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"
)

const proxyRole = "proxy"

// delayProxy forwards loopback connections to a Unix socket. It delays each request, and limits no bandwidth.
// It is a process of its own, because each sleeping connection holds one of the Go scheduler's processors.
type delayProxy struct {
	address string
	command *exec.Cmd
}

func startDelayProxy(socketPath string, delay time.Duration) (*delayProxy, error) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	file, err := listener.File()
	if err != nil {
		return nil, err
	}
	defer file.Close()
	command := exec.Command("/proc/self/exe", "--child", proxyRole, "--database-delay", delay.String(), socketPath)
	command.Env, command.ExtraFiles, command.Stderr = append(os.Environ(), "GOMAXPROCS=32"), []*os.File{file}, os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		return nil, err
	}
	return &delayProxy{listener.Addr().String(), command}, nil
}

func (p *delayProxy) stopProcess() {
	p.command.Process.Kill()
	p.command.Wait()
}

// runDelayProxy serves the listener that startDelayProxy has passed to this process.
func runDelayProxy(socketPath string, delay time.Duration) error {
	listener, err := net.FileListener(os.NewFile(3, "listener"))
	for err == nil {
		var wallet net.Conn
		if wallet, err = listener.Accept(); err == nil {
			go forwardConnection(wallet, socketPath, delay)
		}
	}
	return err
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

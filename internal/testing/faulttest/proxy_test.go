package faulttest

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"petrel.example/petrel/internal/testing/clustertest"
)

// flow is one direction of a connection between two operators.
type flow struct {
	sender, recipient int
	dialler           int
	isBulk, isData    bool
}

// linkState is how a proxy treats a flow.
type linkState int

const (
	linkOpen      linkState = iota
	linkThrottled           // throttledSize bytes pass every clustertest.PollInterval.
	linkTrickling           // One byte passes every clustertest.PollInterval.
	linkBlocked             // No byte passes, and neither end is told.
)

const throttledSize = 1024

// proxies relays every connection between two operators, through --peer.
type proxies struct {
	ctx      context.Context
	getState atomic.Pointer[func(flow) linkState]
}

// startProxies affects the operators that start later.
func (c *Cluster) startProxies() *proxies {
	p := &proxies{ctx: c.T.Context()}
	p.healLinks()
	for _, dialler := range allOperators[:c.Network.OperatorCount()] {
		for _, target := range listOthers(dialler)[:c.Network.OperatorCount()-1] {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			c.RequireSuccess(err)
			c.T.Cleanup(func() { listener.Close() })
			c.Flags[dialler] = append(c.Flags[dialler], fmt.Sprintf("--peer=%d=%s", target, listener.Addr()))
			go func() {
				for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
					go p.relayConnection(accepted, dialler, target, c.Network.Operators[target-1].PeerAddress)
				}
			}()
		}
	}
	return p
}

// setLinks puts the flows that isAffected selects into state, and opens all others.
func (p *proxies) setLinks(state linkState, isAffected func(flow) bool) {
	p.getState.Store(new(func(f flow) linkState {
		if isAffected(f) {
			return state
		}
		return linkOpen
	}))
}

func (p *proxies) healLinks() { p.setLinks(linkOpen, func(flow) bool { return true }) }

func (p *proxies) relayConnection(accepted net.Conn, dialler, target int, address string) {
	defer accepted.Close()
	dialled, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	// The TLS ClientHello names the ALPN protocol in plain text.
	hello := make([]byte, 4096)
	size, _ := accepted.Read(hello)
	isBulk, isData := bytes.Contains(hello, []byte("petrel-bulk")), bytes.Contains(hello, []byte("petrel-data"))
	go p.relayFlow(flow{target, dialler, dialler, isBulk, isData}, dialled, accepted, nil)
	p.relayFlow(flow{dialler, target, dialler, isBulk, isData}, accepted, dialled, hello[:size])
}

// relayFlow copies pending and then source to destination, and closes destination.
func (p *proxies) relayFlow(f flow, source, destination net.Conn, pending []byte) {
	defer destination.Close()
	buffer := make([]byte, 32<<10)
	var err error
	for size := 0; err == nil && p.ctx.Err() == nil; {
		if len(pending) == 0 {
			size, err = source.Read(buffer)
			pending = buffer[:size]
			continue
		}
		switch size = len(pending); (*p.getState.Load())(f) {
		case linkThrottled:
			size = min(size, throttledSize)
		case linkTrickling:
			size = 1
		case linkBlocked:
			size = 0
		}
		_, err = destination.Write(pending[:size])
		if pending = pending[size:]; len(pending) > 0 {
			time.Sleep(clustertest.PollInterval)
		}
	}
}

package client

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"petrel.example/petrel/internal/apiclient"
	"petrel.example/petrel/internal/fetch"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

// setProxyVariables replaces the proxy settings of the environment by assignments of the form NAME=VALUE.
func setProxyVariables(t *testing.T, assignments ...string) {
	for _, name := range []string{"HTTP_PROXY", "HTTPS_PROXY", "ALL_PROXY", "NO_PROXY"} {
		t.Setenv(name, "")
		t.Setenv(strings.ToLower(name), "")
	}
	for _, assignment := range assignments {
		name, value, _ := strings.Cut(assignment, "=")
		t.Setenv(name, value)
	}
}

// The dialer is a mock, so no connection is opened.
func TestRequestUsesTheProxyOrFails(t *testing.T) {
	for _, scheme := range []string{"http", "https"} {
		network := testnet.New(3, func(proposal *protocol.NetworkProposal) {
			for i := range proposal.Operators {
				proposal.Operators[i].APIURL = scheme + "://operator.test:7000/" + proposal.Operators[i].Name
			}
		})
		for assignments, expectedAddress := range map[string]string{
			"NO_PROXY=":                                          "operator.test:7000",
			"ALL_PROXY=socks5h://proxy.test:1":                   "proxy.test:1",
			"all_proxy=socks://proxy.test:1/":                    "proxy.test:1",
			"ALL_PROXY= SOCKS5://proxy.test:1\r":                 "proxy.test:1",
			"HTTP_PROXY=proxy.test:1":                            "proxy.test:1",
			"https_proxy=user:hunter%25@proxy.test:1":            "proxy.test:1",
			"ALL_PROXY=proxy.test:1;NO_PROXY=other.test":         "proxy.test:1",
			"ALL_PROXY=proxy.test:1;no_proxy=operator.test":      "operator.test:7000",
			"ALL_PROXY=all.test:1;" + scheme + "_proxy=a.test:1": "a.test:1",
			"HTTP_PROXY=http://user:hunter%@proxy.test:1":        "",
			"HTTPS_PROXY=http://user:hunter%zz@proxy.test:1":     "",
			"HTTP_PROXY=http://user:12#hunter@proxy.test:1":      "",
			"HTTP_PROXY=http://user:12/hunter@proxy.test:1":      "",
			"HTTP_PROXY=http://user:12?hunter@proxy.test:1":      "",
			"ALL_PROXY=socks4://user:hunter@proxy.test:1":        "",
			"ALL_PROXY=hunter://proxy.test:1":                    "",
			`ALL_PROXY="socks5h://proxy.test:1"`:                 "",
			"ALL_PROXY=socks5h://":                               "",
			"HTTP_PROXY=proxy.test:1;REQUEST_METHOD=GET":         "",
		} {
			t.Run(scheme+" "+assignments, func(t *testing.T) {
				setProxyVariables(t, strings.Split(assignments, ";")...)
				source := New(network.Network, Options{})
				var dialedAddresses sync.Map
				source.options.Transport.(*http.Transport).DialContext = func(_ context.Context, _, address string) (net.Conn, error) {
					if dialedAddresses.Store(address, true); address != expectedAddress {
						t.Errorf("dialed %s, expected %q", address, expectedAddress)
					}
					return nil, errors.New("connection refused")
				}
				_, err := source.GetRound(t.Context(), 1)
				_, isDialed := dialedAddresses.Load(expectedAddress)
				variable, _, _ := strings.Cut(assignments, "=")
				switch message := err.Error(); {
				case strings.Contains(message, "hunter"):
					t.Errorf("error %q holds the password", message)
				case isDialed != (expectedAddress != "") || isDialed != errors.Is(err, ErrUnreachable):
					t.Errorf("isDialed %t with error %q", isDialed, message)
				case !isDialed && !strings.Contains(message, variable):
					t.Errorf("error %q, expected it to name %s", message, variable)
				case strings.Contains(message, "operator") != strings.HasPrefix(expectedAddress, "operator"):
					t.Errorf("error %q, expected it to blame an operator only after a direct connection", message)
				}
			})
		}
	}
}

// socksListener answers the SOCKS5 handshake of each connection, and reports the requested host name.
type socksListener struct {
	net.Listener
	hostNames chan string
}

func (l socksListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	readBytes := func(count byte) []byte {
		data := make([]byte, count)
		io.ReadFull(connection, data)
		return data
	}
	readBytes(readBytes(2)[1])
	connection.Write([]byte{5, 0})
	l.hostNames <- string(readBytes(readBytes(5)[4]))
	readBytes(2)
	connection.Write([]byte{5, 0, 0, 1, 0, 0, 0, 0, 0, 0})
	return connection, nil
}

func TestSOCKSProxyResolvesTheOperatorsName(t *testing.T) {
	network := testnet.New(3)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.Write(network.Encode()) }))
	listener := socksListener{server.Listener, make(chan string, 1)}
	server.Listener = listener
	server.Start()
	defer server.Close()
	setProxyVariables(t, "ALL_PROXY=socks5h://"+listener.Addr().String())
	transport := fetch.NewTransport()
	defer transport.CloseIdleConnections()
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		if address != listener.Addr().String() {
			return nil, errors.New("the proxy was bypassed")
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	if _, err := apiclient.FetchNetwork(t.Context(), fetch.NewHTTPClient(transport), "http://operator.test/v1/network", network.ID); err != nil {
		t.Fatal(err)
	}
	if hostName := <-listener.hostNames; hostName != "operator.test" {
		t.Errorf("the proxy received host %q, expected operator.test", hostName)
	}
}

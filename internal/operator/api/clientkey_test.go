package api

import (
	"net/http"
	"net/netip"
	"strings"
	"testing"
)

func TestClientIsIdentifiedInEachNotation(t *testing.T) {
	proxies := []netip.Prefix{netip.MustParsePrefix("::ffff:10.0.0.0/120"), netip.MustParsePrefix("fe80::1/128")}
	const ipv4Key, ipv6Key = "192.0.2.3", "2001:db8:0:1::/64"
	for headerLines, expected := range map[string]string{
		"X-Forwarded-For: 192.0.2.3:50123":                                    ipv4Key,
		"X-Forwarded-For: 192.0.2.9, 192.0.2.3:50123, 10.0.0.2:443,":          ipv4Key,
		"X-Forwarded-For: 192.0.2.9\nX-Forwarded-For: ::ffff:192.0.2.3":       ipv4Key,
		"X-Forwarded-For: 64:ff9b::192.0.2.3":                                 ipv4Key,
		"X-Forwarded-For: [2001:db8:0:1::7]":                                  ipv6Key,
		"X-Forwarded-For: [2001:db8:0:1::7]:50123":                            ipv6Key,
		"X-Forwarded-For: 2001:db8:0:1:2:3:4:5:50123":                         ipv6Key,
		"Forwarded: for=192.0.2.9, proto=https;For=192.0.2.3;by=10.0.0.1":     ipv4Key,
		`Forwarded: for="[2001:db8:0:1::7]:_port"`:                            ipv6Key,
		"X-Real-IP: 192.0.2.3":                                                ipv4Key,
		"X-Forwarded-For: 192.0.2.3\nForwarded: for=192.0.2.9":                ipv4Key,
		"Forwarded: for=192.0.2.3\nX-Real-IP: 192.0.2.9":                      ipv4Key,
		"Forwarded: for=192.0.2.9, for=unknown, for=10.0.0.2":                 "10.0.0.2",
		"X-Forwarded-For: 192.0.2.9, unknown, 10.0.0.2\nX-Real-IP: 192.0.2.8": "10.0.0.2",
	} {
		header := http.Header{}
		for line := range strings.SplitSeq(headerLines, "\n") {
			name, value, _ := strings.Cut(line, ": ")
			header.Add(name, value)
		}
		for remoteAddress, expected := range map[string]string{
			"10.0.0.1:1": expected, "[fe80::1%eth0]:1": expected, "198.51.100.1:1": "198.51.100.1",
		} {
			if key := identifyClient(&http.Request{RemoteAddr: remoteAddress, Header: header}, proxies); key != expected {
				t.Errorf("%q from %s has the key %s, expected %s", headerLines, remoteAddress, key, expected)
			}
		}
	}
}

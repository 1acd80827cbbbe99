package localcluster

import (
	"errors"
	"net"
	"syscall"
	"testing"
)

func TestReservationsDoNotOverlap(t *testing.T) {
	reserved := map[int]bool{}
	// Without the reservation, 40 draws from 127 ranges would almost always repeat one.
	for range 40 {
		basePort, reservation, err := ReservePorts()
		if err != nil || reserved[basePort] {
			t.Fatalf("base port %d with error %v after %v", basePort, err, reserved)
		}
		defer reservation.Close()
		reserved[basePort] = true
	}
}

func TestOccupiedPortIsReportedBeforeKeyGeneration(t *testing.T) {
	basePort, reservation, err := ReservePorts()
	if err != nil {
		t.Fatal(err)
	}
	defer reservation.Close()
	listener, err := net.Listen("tcp", formatAddress(basePort+PortCount-1))
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if err := checkPorts(basePort, MaxOperatorCount); !errors.Is(err, syscall.EADDRINUSE) {
		t.Errorf("error %v, expected %v", err, syscall.EADDRINUSE)
	}
}

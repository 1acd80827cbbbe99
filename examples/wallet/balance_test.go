package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/client/token"
	"petrel.example/petrel/internal/testing/clustertest"
)

var (
	withdrawalCount = flag.Int("withdrawals", 200, "the number of withdrawals in each balance test")
	operatorCount   = flag.Int("operators", 3, "the number of operators in each balance test")
)

// crashPoint ends one run of a device at its first request whose path has a prefix. The path of a token.Request is its operation.
type crashPoint struct {
	pathPrefix  string
	isDelivered bool // The request arrives, and only its response is lost.
	stopRun     context.CancelFunc
}

type crashPointKey struct{}

// crashingTransport applies the crashPoint in the context of a request.
type crashingTransport struct{ http.RoundTripper }

func (c crashingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	point, hasPoint := request.Context().Value(crashPointKey{}).(crashPoint)
	path := request.URL.Path
	if path == "/tokens" {
		var body token.Request
		requireSuccess(json.NewDecoder(requireValue(request.GetBody())).Decode(&body))
		path = "/" + string(body.Operation)
	}
	if !hasPoint || !strings.HasPrefix(path, point.pathPrefix) {
		return c.RoundTripper.RoundTrip(request)
	}
	if point.isDelivered {
		if response, err := c.RoundTripper.RoundTrip(request); err == nil {
			response.Body.Close()
		}
	}
	point.stopRun()
	return nil, context.Canceled
}

// faultCounts shows that a balance test exercised its faults.
type faultCounts struct{ crashes, absences atomic.Int64 }

// withdrawUnderFaults repeats a withdrawal until it has an outcome. Up to three runs crash,
// and after the first the device may stay offline until its submission can no longer be published.
func withdrawUnderFaults(ctx context.Context, d device, withdraw func(context.Context) (uint64, error), random *rand.Rand, counts *faultCounts) (uint64, error) {
	pathPrefixes := []string{"/purchase", "/v1/status", "/authorize", "/v1/submissions", "/outcome"}
	for runIndex := 0; ; runIndex++ {
		runContext, stopRun := context.WithCancel(ctx)
		if runIndex < 3 && random.IntN(2) == 0 {
			runContext = context.WithValue(runContext, crashPointKey{}, crashPoint{pathPrefixes[random.IntN(len(pathPrefixes))], random.IntN(2) == 0, stopRun})
		}
		round, err := withdraw(runContext)
		hasCrashed := runContext.Err() != nil
		if stopRun(); err == nil || ctx.Err() != nil {
			return round, err
		} else if !hasCrashed {
			time.Sleep(pollInterval)
		} else if counts.crashes.Add(1); runIndex == 0 && random.IntN(2) == 0 {
			counts.absences.Add(1)
			time.Sleep(2 * d.petrel.Network().RoundDuration)
		}
	}
}

func testBalanceUnderFaults(t *testing.T, executable string, usesTokens bool) {
	const accountCount, maxConcurrentDevices = 20, 500
	w, deposits := startOperatorProcesses(t, executable, *operatorCount), map[string]int{}
	for index := range accountCount {
		deposits[fmt.Sprint("user-", index)] = 100 * *withdrawalCount
	}
	flags, amounts, pinnedKeys := "", []uint32{1}, (*token.PublicKeys)(nil)
	if usesTokens {
		flags, amounts, pinnedKeys = "-token-keys keys/private.json", denominations, w.generateKeys(t, "keys")
	}
	worker, backend := w.startServers(t, flags, deposits)
	sharedDevice := w.newDevice(t, service{url: backend.url, transport: crashingTransport{&http.Transport{MaxIdleConnsPerHost: maxConcurrentDevices}}})
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.Timeout+time.Duration(*withdrawalCount)*100*time.Millisecond)
	defer cancel()

	var counts faultCounts
	paidAmounts, devicesDone := make([]int, *withdrawalCount), make(chan error, 1)
	go func() {
		var devices errgroup.Group
		devices.SetLimit(maxConcurrentDevices)
		for index := range paidAmounts {
			devices.Go(func() error {
				d, random := sharedDevice, rand.New(rand.NewPCG(1, uint64(index)))
				d.backend.login = fmt.Sprint("user-", index%accountCount)
				amount, recipient := int(amounts[random.IntN(len(amounts))]), fmt.Sprint("shop-", index)
				withdraw := func(ctx context.Context) (uint64, error) {
					if !usesTokens {
						return d.withdrawCoin(ctx, "1", recipient)
					}
					recipients := []token.Recipient{requireValue(newInstruction(recipient)).Recipient}
					_, err := d.newTokenDevice(pinnedKeys, token.Seed{1}).Withdraw(ctx, "1", uint64(amount), recipients)
					return 0, err
				}
				round, err := withdrawUnderFaults(ctx, d, withdraw, random, &counts)
				if round != 0 || usesTokens {
					paidAmounts[index] = amount
				}
				return err
			})
		}
		devicesDone <- devices.Wait()
	}()
	killCount := 0
	for random := rand.New(rand.NewPCG(2, 0)); len(devicesDone) == 0; killCount++ {
		time.Sleep(time.Duration(random.Int64N(int64(1500 * time.Millisecond))))
		victim := []*serverProcess{worker, backend}[random.IntN(2)]
		if output := victim.ReadLog(); victim.HasExited() || strings.Contains(output, "ALERT") {
			t.Errorf("wallet %s failed:\n%s", victim.arguments, output)
			cancel()
		}
		victim.killProgram()
		victim.startProgram(t)
	}
	if err := <-devicesDone; err != nil {
		t.Fatal(err)
	}

	lastRound := sharedDevice.petrel.GetOpenRound()
	worker.WaitForMatch(fmt.Sprintf("round %d: ", lastRound))
	backend.killProgram()
	worker.killProgram()
	expectedBalances, expectedSpending, expectedTotal := map[string]int{}, map[string]int{}, 0
	for index, amount := range paidAmounts {
		if expectedTotal += amount; amount != 0 {
			expectedBalances[fmt.Sprint("balance/shop-", index)] = amount
			expectedSpending[formatAccountKey(fmt.Sprint("user-", index%accountCount))] += amount
		}
	}
	w.expectCounters(t, "balance/", expectedBalances)
	w.expectCounters(t, "spent/", expectedSpending)

	var expiredCount int
	var record reconciliation
	for index := range int(lastRound) {
		w.readLedger(t, func(tx *transaction) { tx.readValue(formatReconciliationKey(uint64(index+1)), &record) })
		if expiredCount += record.ExpiredCount; record.Header.Round != uint64(index+1) || record.AuthorizedCount != record.Header.InputCount || record.PaidCount != record.Header.InputCount {
			t.Errorf("record %d is unbalanced: %v", index, record)
		}
	}
	t.Logf("%d withdrawals, %d device crashes, %d absences, %d expiries, %d server kills; %v", *withdrawalCount, counts.crashes.Load(), counts.absences.Load(), expiredCount, killCount, record)
	if record.TotalPaid != expectedTotal || record.TotalOutstanding != 0 || expiredCount == 0 || (record.TotalRefunded == 0) != usesTokens {
		t.Errorf("expected %d coins paid, none outstanding, some expiries, and refunds only without tokens", expectedTotal)
	}
}

package transport

import (
	"io"
	"net/http"
	"testing"
	"time"
)

func TestResponseKeepsToTheRequestedShareOfTheLink(t *testing.T) {
	t.Parallel()
	const size, share = 256 << 10, 0.005
	nodes := startNodes(t, newConfigs(2))
	nodes[0].Handle("GET /zeros", http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.Write(make([]byte, size)) }))
	startTime, expectedSeconds := time.Now(), size/(share*nodes[1].scheduler.GetRates().Available)
	response, err := nodes[1].Get(WithLinkShare(t.Context(), share), 1, 0, "/zeros")
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if count, err := io.Copy(io.Discard, response.Body); count != size || time.Since(startTime).Seconds() < 0.9*expectedSeconds {
		t.Errorf("%d bytes in %v with error %v, expected %d in %.2f s", count, time.Since(startTime), err, size, expectedSeconds)
	}
}

func TestPeersLearnEachOthersReport(t *testing.T) {
	t.Parallel()
	nodes := startNodes(t, newConfigs(2))
	nodes[0].readClock(nodes[0].peers[2])
	if report := nodes[0].peers[2].report.Load(); report == nil || report.Capacity != nodes[1].scheduler.GetRates().Report.Capacity || report.ReceivedRate == 0 {
		t.Errorf("the report is %+v, expected about %+v", report, nodes[1].scheduler.GetRates().Report)
	}
}

package opstest

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
)

// startAlertmanager runs deploy/alertmanager.yml at address. The result returns a
// line "ALERT STATUS" for each alert that its webhook has received.
func (s *shell) startAlertmanager(address string) (getDeliveries func() string) {
	var mutex sync.Mutex
	var deliveries strings.Builder
	webhook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var notification struct {
			Status      string
			GroupLabels map[string]string
		}
		json.NewDecoder(request.Body).Decode(&notification)
		mutex.Lock()
		defer mutex.Unlock()
		fmt.Fprintln(&deliveries, notification.GroupLabels["alertname"], notification.Status)
	}))
	s.Cleanup(webhook.Close)
	s.installFile("deploy/alertmanager.yml", "http://127.0.0.1:5001/", webhook.URL, "group_wait: 15s", "group_wait: 1s", "group_interval: 1m", "group_interval: 1s")
	s.startCommand("alertmanager.log", "prometheus-alertmanager --config.file=alertmanager.yml --storage.path=alertmanager --cluster.listen-address= --web.listen-address=%s", address)
	return func() string {
		mutex.Lock()
		defer mutex.Unlock()
		return deliveries.String()
	}
}

// checkDashboard requires data from prometheusURL for every query of the Grafana dashboard.
func (s *shell) checkDashboard(prometheusURL, instance string) {
	s.installFile("deploy/grafana-dashboard.json", "$instance", instance, "$__rate_interval", "5m")
	var dashboard struct {
		Panels []struct {
			Title   string
			Targets []struct{ Expr string }
		}
	}
	s.checkError(json.Unmarshal([]byte(s.readFile("grafana-dashboard.json")), &dashboard))
	queryCount := 0
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queryCount++
			if result := fetchText(prometheusURL + "/api/v1/query?query=" + url.QueryEscape(target.Expr)); !strings.Contains(result, `"value"`) || strings.Contains(result, "NaN") {
				s.Errorf("panel %q: %s gives %s", panel.Title, target.Expr, result)
			}
		}
	}
	if expectedCount := strings.Count(s.readFile("grafana-dashboard.json"), `"expr"`); queryCount == 0 || queryCount != expectedCount {
		s.Errorf("ran %d queries, expected %d", queryCount, expectedCount)
	}
}

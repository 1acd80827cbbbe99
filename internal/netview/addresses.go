package netview

import (
	"slices"
	"strings"

	"petrel.example/petrel/protocol"
)

// GetCurrentLabel returns the open round, or a later one if a header shows that the local clock is behind.
func (v *View) GetCurrentLabel() uint64 { return max(v.GetOpenRound(), v.Headers.GetLatestRound()+1) }

// GetOperator returns the entry with that index in roster, with its current addresses.
func (v *View) GetOperator(roster *protocol.Network, index int) protocol.Operator {
	return v.Configuration().Settings(v.GetCurrentLabel()).Operators[index-1]
}

// GetBaseURL returns the current API URL of the operator with that index in roster.
func (v *View) GetBaseURL(roster *protocol.Network, operator int) string {
	url := v.GetOperator(roster, operator).APIURL
	if confirmed := v.ConfirmedFile.Load(); confirmed != nil && url == v.network.Operators[operator-1].APIURL {
		url = confirmed.Operators[operator-1].APIURL
	}
	return strings.TrimSuffix(url, "/")
}

// ListBaseURLs returns the API URLs of the roster of GetCurrentLabel, in roster order.
func (v *View) ListBaseURLs() []string {
	roster := v.FindRoster(v.GetCurrentLabel())
	urls := make([]string, roster.OperatorCount())
	for i := range urls {
		urls[i] = v.GetBaseURL(roster, i+1)
	}
	return urls
}

// ListFormerURLs returns the API URLs of the network file and its amendments that are not current.
// If an amendment sets wrong URLs, only these serve the one that corrects them.
func (v *View) ListFormerURLs() (urls []string) {
	for _, operator := range v.network.Operators {
		urls = append(urls, strings.TrimSuffix(operator.APIURL, "/"))
	}
	for _, adopted := range v.Configuration().Amendments(protocol.MaxRound) {
		for _, change := range adopted.Amendment.Addresses {
			urls = append(urls, strings.TrimSuffix(change.APIURL, "/"))
		}
	}
	current := v.ListBaseURLs()
	slices.Sort(urls)
	return slices.DeleteFunc(slices.Compact(urls), func(url string) bool {
		return url == "" || slices.Contains(current, url)
	})
}

package netview

import (
	"slices"
	"strings"

	"petrel.example/petrel/protocol"
)

// GetBaseURL returns the current API URL of the operator with that roster index.
func (v *View) GetBaseURL(operator int) string {
	round := max(v.GetOpenRound(), v.Headers.GetLatestRound()+1) // The local clock can be behind.
	url := v.Configuration().Settings(round).Operators[operator-1].APIURL
	if confirmed := v.ConfirmedFile.Load(); confirmed != nil && url == v.network.Operators[operator-1].APIURL {
		url = confirmed.Operators[operator-1].APIURL
	}
	return strings.TrimSuffix(url, "/")
}

// ListBaseURLs returns the current API URLs in roster order.
func (v *View) ListBaseURLs() []string {
	urls := make([]string, v.network.OperatorCount())
	for i := range urls {
		urls[i] = v.GetBaseURL(i + 1)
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

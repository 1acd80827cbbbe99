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
	operator := roster.Operators[index-1]
	for _, term := range slices.Backward(v.Configuration().Settings(v.GetCurrentLabel()).ListRosters()) {
		// An earlier term can have the addresses of an operator that has left and joined again.
		if termIndex, isMember := term.FindOperator(operator.IdentityKey); isMember &&
			term.FirstLabel >= roster.GetFirstLabel() {
			amended := term.Operators[termIndex-1]
			operator.APIURL, operator.PeerAddress = amended.APIURL, amended.PeerAddress
			break
		}
	}
	return operator
}

// GetBaseURL returns the current API URL of the operator with that index in roster.
func (v *View) GetBaseURL(roster *protocol.Network, index int) string {
	operator := v.GetOperator(roster, index)
	if confirmed := v.ConfirmedFile.Load(); confirmed != nil {
		if index, isFound := v.network.FindOperator(operator.IdentityKey); isFound &&
			operator.APIURL == v.network.Operators[index-1].APIURL {
			operator = confirmed.Operators[index-1]
		}
	}
	return strings.TrimSuffix(operator.APIURL, "/")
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

// ListFormerURLs returns the API URLs of the network file, its amendments and its rosters that are not current.
// If an amendment sets wrong URLs, only these serve the one that corrects them.
func (v *View) ListFormerURLs() (urls []string) {
	operators := slices.Clip(v.network.Operators)
	for _, change := range v.Network().ListRosterChanges() {
		operators = append(operators, change.Roster.Operators...)
	}
	for _, operator := range operators {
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

package bulk

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/pool"
)

const (
	// maxAddressSize covers the longest host name and a port.
	maxAddressSize      = 260
	maxAnnouncementSize = pool.MaxWorkerCount * 2 * maxAddressSize
)

// announcementName stands for a coordinator's pool.Announcement in CBOR.
var announcementName = Name{Key: "announcement"}

// singleProcess is what a peer is assumed to announce until it has refused a request, or has been asked.
var singleProcess = pool.Announcement{Endpoints: []pool.Endpoint{{Weight: 1}}}

func isInvalidWeight(weight int) bool { return weight < 1 || weight > partition.MaxWeight }

func isSameLayout(a, b pool.Announcement) bool {
	return a.ID == b.ID && slices.Equal(a.Endpoints, b.Endpoints)
}

func decodeAnnouncement(reader io.Reader) (announcement pool.Announcement, err error) {
	if err := cbor.NewDecoder(io.LimitReader(reader, maxAnnouncementSize)).Decode(&announcement); err != nil {
		return announcement, err
	}
	if count := len(announcement.Endpoints); count < 1 || count > pool.MaxWorkerCount {
		return announcement, fmt.Errorf("%d endpoints, expected 1 to %d", count, pool.MaxWorkerCount)
	}
	for _, endpoint := range announcement.Endpoints {
		if isInvalidWeight(endpoint.Weight) {
			return announcement, fmt.Errorf("weight %d, expected 1 to %d", endpoint.Weight, partition.MaxWeight)
		}
		_, _, err := net.SplitHostPort(endpoint.Address)
		if endpoint.Address != "" && err != nil || len(endpoint.Address) > maxAddressSize {
			return announcement, fmt.Errorf("address %.80q, expected HOST:PORT", endpoint.Address)
		}
	}
	allWeights := []pool.Weights{announcement.GetNextWeights()}
	for _, balance := range announcement.RoundBalances {
		allWeights = append(allWeights, cmp.Or(balance.Weights, announcement.GetNominalWeights()))
	}
	for _, weights := range allWeights {
		if values := weights.List(); len(values) != len(announcement.Endpoints) || slices.ContainsFunc(values, isInvalidWeight) {
			return announcement, fmt.Errorf("weights %.80q, expected one from 1 to %d for each endpoint", weights, partition.MaxWeight)
		}
	}
	if announcement.IsSingleProcess() {
		return singleProcess, nil
	}
	return announcement, nil
}

// FetchAnnouncement asks the coordinator of peer for its announcement. That of a single process has no ID.
func FetchAnnouncement(ctx context.Context, client EndpointClient, peer int) (pool.Announcement, error) {
	response, err := OpenPath(ctx, endpointClient{client: client}, peer, MultiSourceConnections.First, announcementName.FormatPath())
	if err != nil {
		return pool.Announcement{}, err
	}
	defer response.Body.Close()
	announcement, err := decodeAnnouncement(response.Body)
	if err != nil {
		return pool.Announcement{}, blameSource(peer, fmt.Errorf("invalid announcement: %w", err))
	}
	return announcement, nil
}

// FetchAnnouncement is the function of that name. Later downloads use its result.
func (d *Downloader) FetchAnnouncement(ctx context.Context, peer int) (pool.Announcement, error) {
	announcement, err := FetchAnnouncement(ctx, d.client, peer)
	if err != nil {
		return announcement, err
	}
	d.announcements.Store(peer, announcement)
	compareSizes := func(a, b share) int { return int(a.extents.GetSize() - b.extents.GetSize()) }
	d.client.SetMainEndpoint(peer, slices.MaxFunc(d.listRowShares(announcement), compareSizes).address)
	return announcement, nil
}

// GetAnnouncement returns the announcement of peer that downloads use now. It sends no request.
func (d *Downloader) GetAnnouncement(peer int) pool.Announcement {
	if announcement, isKnown := d.announcements.Load(peer); isKnown {
		return announcement.(pool.Announcement)
	}
	return singleProcess
}

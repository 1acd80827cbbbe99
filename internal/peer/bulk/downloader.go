package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/internal/platform/extent"
	"petrel.example/petrel/internal/platform/retry"
	"petrel.example/petrel/internal/pool"
)

const (
	// maxLayoutChanges limits how often a download follows its source to another layout, or to other weights.
	maxLayoutChanges = 3
	// layoutCheckInterval is how long a download from a pool may get no byte before it asks for the announcement.
	layoutCheckInterval = time.Second
)

// EndpointClient reaches the coordinators and workers of peers. *transport.Transport implements it.
type EndpointClient interface {
	ListPeers() []int
	// SendToEndpoint sends a request to the worker of peer at address, or to its coordinator if address is empty.
	SendToEndpoint(
		ctx context.Context, method string, peer int, address string, connection int, path string, body io.Reader,
	) (*http.Response, error)
	// SetMainEndpoint names the endpoint of peer with which this worker exchanges the most bytes.
	SetMainEndpoint(peer int, address string)
}

// endpointClient is the Client for one address.
type endpointClient struct {
	client  EndpointClient
	address string
}

func (c endpointClient) Get(ctx context.Context, peer, connection int, path string) (*http.Response, error) {
	return c.client.SendToEndpoint(ctx, http.MethodGet, peer, c.address, connection, path, nil)
}

// Downloader fetches one worker's parts of files from the endpoints of peers. It is safe for concurrent use.
type Downloader struct {
	client        EndpointClient
	layout        *pool.Layout
	announcements sync.Map // The last pool.Announcement of each peer.
}

// NewDownloader returns the downloader of the worker that has layout.
func NewDownloader(client EndpointClient, layout *pool.Layout) *Downloader {
	return &Downloader{client: client, layout: layout}
}

// Request names one peer's copy of a file.
type Request struct {
	Peer        int
	Name        Name
	Connections ConnectionRange
	// End, unless it is 0, restricts the download to the bytes before that offset.
	End int64
	// Locate returns the bytes that each range of a valid announcement owns. The last endpoints may have no range.
	Locate func(pool.Announcement) []extent.Set
	// ReportProgress is that of Source.
	ReportProgress func(size int64)
}

// Download completes the extents of file from all the peer's endpoints that own some of them, concurrently.
// It fails with ErrSourceFailed if any of those does, unless the peer announces another layout before any byte
// has arrived. That layout computes the file again, so only the caller can decide to keep the earlier bytes.
// It also resumes if the same layout has given the round other weights than it had announced.
func (d *Downloader) Download(ctx context.Context, file *File, request Request) error {
	announcement, heldSize := d.GetAnnouncement(request.Peer), file.GetHeldSize()
	for changeCount := 0; ; changeCount++ {
		err := d.downloadFromLayout(ctx, file, request, announcement)
		// A coordinator that serves its own files says when it has a new layout. A former worker may be gone.
		mayBeStale := errors.Is(err, errStaleLayout) || errors.Is(err, ErrSourceFailed) && !announcement.IsSingleProcess()
		if !mayBeStale || changeCount == maxLayoutChanges || ctx.Err() != nil {
			return err
		}
		current, fetchErr := d.FetchAnnouncement(ctx, request.Peer)
		canResume := file.GetHeldSize() == heldSize
		if fetchErr == nil && isSameLayout(current, announcement) {
			canResume = !slices.EqualFunc(request.Locate(current), request.Locate(announcement), slices.Equal)
		}
		if fetchErr != nil || !canResume {
			return errors.Join(err, fetchErr)
		}
		announcement = current
	}
}

func (d *Downloader) downloadFromLayout(
	ctx context.Context, file *File, request Request, layout pool.Announcement,
) error {
	requested, ranges := file.Extents.Intersect(extent.NewSet(0, cmp.Or(request.End, file.Size))), request.Locate(layout)
	watched, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if !layout.IsSingleProcess() {
		go func() { cancel(d.waitForOtherLayout(watched, file, request.Peer, layout)) }()
	}
	downloads, ctx := errgroup.WithContext(watched)
	for _, s := range listShares(file.Extents, layout, ranges) {
		source := Source{
			Client:         endpointClient{d.client, s.address},
			Peer:           request.Peer,
			Path:           request.Name.FormatPath(),
			Connections:    s.scaleConnections(request.Connections),
			ReportProgress: request.ReportProgress,
			layoutID:       formatLayoutID(layout),
		}
		downloads.Go(func() error { return file.Download(ctx, source, s.extents.Intersect(requested)) })
	}
	if err := downloads.Wait(); err != nil && context.Cause(watched) == errStaleLayout {
		return blameSource(request.Peer, errStaleLayout)
	} else if err != nil {
		return err
	} else if missing := file.listMissingExtents(requested); len(missing) > 0 {
		return fmt.Errorf("bulk: no range of %s has the offsets %v", request.Name.FormatPath(), missing[0])
	}
	return nil
}

// waitForOtherLayout returns errStaleLayout if file stops growing and peer no longer announces layout. A
// worker that is frozen, or whose machine is off, refuses no request.
func (d *Downloader) waitForOtherLayout(ctx context.Context, file *File, peer int, layout pool.Announcement) error {
	for {
		heldSize := file.GetHeldSize()
		if err := retry.Sleep(ctx, layoutCheckInterval); err != nil {
			return err
		}
		if file.GetHeldSize() > heldSize {
			continue
		}
		if current, err := FetchAnnouncement(ctx, d.client, peer); err == nil && !isSameLayout(current, layout) {
			return errStaleLayout
		}
	}
}

// share is the bytes that one endpoint of a peer has in common with this worker.
type share struct {
	address string
	extents extent.Set
	// largerSize is the size of the endpoint's part or of this worker's, whichever is larger.
	largerSize int64
}

// listShares returns the non-empty shares of own in ranges, which are those of layout.
func listShares(own extent.Set, layout pool.Announcement, ranges []extent.Set) (shares []share) {
	for index, owned := range ranges {
		if common := own.Intersect(owned); len(common) > 0 {
			shares = append(shares, share{layout.Endpoints[index].Address, common, max(own.GetSize(), owned.GetSize())})
		}
	}
	return shares
}

// maxConnectionFactor is how many times its ConnectionRange a machine uses with all endpoints of a peer together,
// in each direction and apart from rounding. One large machine then still fills the links of four small ones.
const maxConnectionFactor = 4

// scaleConnections returns the first of connections, in proportion to the size of s, and at least one.
func (s share) scaleConnections(connections ConnectionRange) ConnectionRange {
	count := (int64(connections.Count)*maxConnectionFactor*s.extents.GetSize()-1)/s.largerSize + 1
	return ConnectionRange{connections.First, min(connections.Count, int(count))}
}

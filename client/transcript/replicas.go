package transcript

import (
	"context"
	"fmt"
	"net/http"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/download"
	"petrel.example/petrel/internal/fetch"
	"petrel.example/petrel/protocol"
)

// One address can lead to several mirrors, which hold different valid transcripts of a round.
const (
	// replicaProbeCount requests miss the second of two replicas that are chosen at random once in 30,000 times.
	replicaProbeCount = 16
	// maxReplicaAttemptCount requests miss one of four such replicas once in a million times.
	maxReplicaAttemptCount = 48
)

// explainByReplicas returns a client without connection reuse if err can come from mixing replicas: url
// must answer with different manifests, or with and without one. Otherwise it returns nil.
func explainByReplicas(ctx context.Context, httpClient *http.Client, url string, err error) *http.Client {
	if !wire.IsURL(url) || !isFileMismatch(err) {
		return nil
	}
	httpClient, manifests := fetch.DisableConnectionReuse(httpClient), map[string]bool{}
	for range replicaProbeCount {
		text, err := fetch.ReadLocation(ctx, httpClient, wire.JoinLocation(url, protocol.ManifestFile),
			protocol.MaxManifestSize)
		if err != nil && !fetch.IsMissingFile(err) {
			return nil
		}
		manifests[string(text)] = true
		if len(manifests) > 1 {
			return httpClient
		}
	}
	return nil
}

// retryOnReplicas repeats request while its response can be that of a replica with another transcript.
// If that persists, the error is an outage, because it shows no fault of the transcript.
func retryOnReplicas(request func() error) (err error) {
	for range maxReplicaAttemptCount {
		err = request()
		if !isFileMismatch(err) {
			return err
		}
	}
	return fmt.Errorf("%w: the address leads to several replicas, and none has served a matching file: %v",
		fetch.ErrUnreachable, err)
}

// fetchReplicaManifest keeps one manifest while it looks for its header. If it requested both in each
// attempt, a round-robin load balancer would always send them to different replicas.
func (f *Fetcher) fetchReplicaManifest(
	ctx context.Context, httpClient *http.Client, url string,
) (manifest protocol.Manifest, err error) {
	var manifestText []byte
	err = retryOnReplicas(func() (err error) {
		file := wire.JoinLocation(url, protocol.ManifestFile)
		manifestText, err = fetch.ReadLocation(ctx, httpClient, file, protocol.MaxManifestSize)
		if err != nil {
			return err
		} else if _, err := f.view.ParseManifest(manifestText); err != nil {
			return fetch.NewInvalidResponseError("%w", err)
		}
		return nil
	})
	if err != nil {
		return manifest, err
	}
	err = retryOnReplicas(func() error {
		file := wire.JoinLocation(url, protocol.HeaderFile)
		headerText, err := fetch.ReadLocation(ctx, httpClient, file, protocol.MaxHeaderFileSize)
		if err == nil {
			manifest, _, err = f.parseManifest(manifestText, headerText)
		}
		return err
	})
	return manifest, err
}

// saveFromReplicas saves the transcript of one replica, with each file whole from any replica that holds it.
func (e *export) saveFromReplicas(ctx context.Context, httpClient *http.Client, url string) error {
	manifest, err := e.fetcher.fetchReplicaManifest(ctx, httpClient, url)
	if err != nil {
		return err
	}
	saveWholeFile := func(ctx context.Context, _ int, entry protocol.ManifestEntry) error {
		return retryOnReplicas(func() error {
			return download.FetchWholeFile(ctx, httpClient, url, entry, e.files, download.MeteredResponse{})
		})
	}
	return e.saveTranscript(ctx, manifest, transfer{saveWholeFile: saveWholeFile})
}

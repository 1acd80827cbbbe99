package transcript

import (
	"context"
	"errors"
	"fmt"
	"path"

	"petrel.example/petrel/client/internal/published"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/apiclient"
	"petrel.example/petrel/internal/fetch"
	"petrel.example/petrel/internal/platform/secret"
	"petrel.example/petrel/protocol"
)

// ErrBadHeaderFile marks a file that was read whole, and holds no valid header of the network.
var ErrBadHeaderFile = errors.New("bad header file")

// ReadHeader returns the verified header in the file at location, which is a path or a URL of a mirror.
// It takes the header's roster from the manifest or the amendments beside it, if the client does not know that.
func (f *Fetcher) ReadHeader(ctx context.Context, location string) (protocol.SignedHeader, error) {
	text, err := fetch.ReadLocation(ctx, f.mirror.HTTPClient, location, protocol.MaxHeaderFileSize)
	if errors.Is(err, fetch.ErrOversize) {
		err = fmt.Errorf("%w: %w", ErrBadHeaderFile, err)
	}
	if err != nil {
		return protocol.SignedHeader{}, fmt.Errorf("%s: %w", secret.RedactURLs(location), err)
	}
	header, err := DecodeHeaderFile(f.view.Network(), secret.RedactURLs(location), text)
	if errors.Is(err, protocol.ErrWrongRoster) {
		file, query := wire.SplitLocation(location)
		directory, name := path.Split(file)
		proofName := wire.MirrorAmendmentsFile
		if name == protocol.HeaderFile {
			proofName = protocol.ManifestFile
		}
		if err := f.ReadRosters(ctx, directory+proofName+query); err != nil {
			return protocol.SignedHeader{}, err
		}
		return DecodeHeaderFile(f.view.Network(), secret.RedactURLs(location), text)
	}
	return header, err
}

// ReadRosters verifies and adopts the roster changes in the manifest or the amendments at location, a path or a URL.
func (f *Fetcher) ReadRosters(ctx context.Context, location string) error {
	text, err := fetch.ReadLocation(ctx, f.mirror.HTTPClient, location, fetch.MaxAmendmentsSize)
	var document *wire.Amendments
	if err == nil {
		document, err = fetch.DecodeDocument[wire.Amendments](text, fetch.MaxAmendmentsSize)
	}
	if err == nil {
		if err = f.view.AdoptRosters(document.Rosters); err != nil {
			err = fmt.Errorf("%w: %w", ErrBadHeaderFile, err)
		}
	}
	if err != nil {
		return fmt.Errorf("roster changes in %s: %w", secret.RedactURLs(location), err)
	}
	return nil
}

// DecodeHeaderFile parses and verifies text, the content of the header file at location.
func DecodeHeaderFile(network *protocol.Network, location string, text []byte) (protocol.SignedHeader, error) {
	header, err := protocol.ParseSignedHeader(text)
	if err == nil {
		err = header.Verify(network)
	}
	if err != nil {
		return protocol.SignedHeader{}, fmt.Errorf("%s: %w: %w", location, ErrBadHeaderFile, err)
	}
	return header, nil
}

// ReadNetwork returns the network file at location, a path or a URL of a mirror, if its ID is expectedID.
func (f *Fetcher) ReadNetwork(
	ctx context.Context, location string, expectedID protocol.Hash,
) (*protocol.Network, error) {
	return apiclient.FetchNetwork(ctx, f.mirror.HTTPClient, location, expectedID)
}

// CheckMirroredRound returns nil if Options.Mirror has the signed header and manifest of round number, and each file
// of that manifest at its full size.
func (f *Fetcher) CheckMirroredRound(ctx context.Context, number uint64) error {
	location := wire.FormatRoundLocation(f.mirror.Locate(ctx), number)
	httpClient := f.mirror.HTTPClient
	manifest, _, err := f.fetchManifest(ctx, httpClient, location, "")
	if err == nil {
		err = checkFileSizes(manifest, number, func(entry protocol.ManifestEntry) error {
			return fetch.CheckFileSize(ctx, httpClient, wire.JoinLocation(location, entry.Name), entry.Size)
		})
	}
	if httpClient = explainByReplicas(ctx, httpClient, location, err); httpClient == nil {
		return err
	} else if manifest, err = f.fetchReplicaManifest(ctx, httpClient, location); err != nil {
		return err
	}
	return checkFileSizes(manifest, number, func(entry protocol.ManifestEntry) error {
		return retryOnReplicas(func() error {
			return fetch.CheckFileSize(ctx, httpClient, wire.JoinLocation(location, entry.Name), entry.Size)
		})
	})
}

func checkFileSizes(manifest protocol.Manifest, round uint64, checkSize func(protocol.ManifestEntry) error) error {
	if manifest.Round != round {
		return published.ErrOtherHeader
	}
	for _, entry := range manifest.Files {
		if err := checkSize(entry); err != nil {
			return fmt.Errorf("%s: %w", entry.Name, err)
		}
	}
	return nil
}

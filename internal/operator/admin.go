package operator

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/platform/httpcall"
	"petrel.example/petrel/internal/worker"
)

// adminAddressName is the entry of the data directory that holds the bound
// address of the admin listener, whose configured port may be 0.
const adminAddressName = "admin-address"

// ErrNotRunning means that the operator's admin listener cannot be reached.
var ErrNotRunning = errors.New("the operator is not running")

func getAdminAddressPath(directory *operatordir.Directory) string {
	return filepath.Join(directory.GetPath(operatordir.DataName), adminAddressName)
}

// GetAdminURL returns the base URL of the admin listener of the operator that
// last ran in directory.
func GetAdminURL(directory *operatordir.Directory) (string, error) {
	address, err := os.ReadFile(getAdminAddressPath(directory))
	if err != nil {
		return "", fmt.Errorf("%w: %w", ErrNotRunning, err)
	}
	return "http://" + string(address), nil
}

// callAdminListener sends body to the operator that runs in directory, and decodes its JSON reply into result.
func callAdminListener(
	ctx context.Context, directory *operatordir.Directory, method, path string, body []byte, result any,
) error {
	adminURL, err := GetAdminURL(directory)
	if err != nil {
		return err
	}
	// This transport uses no proxy from the environment.
	response, err := httpcall.Send(ctx, &http.Transport{DisableKeepAlives: true},
		httpcall.Request{Method: method, URL: adminURL + path, Body: body, MaxResponseSize: MaxAmendmentFileSize})
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNotRunning, err)
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("the operator refused the request: %.400q", bytes.TrimSpace(response.Body))
	}
	return json.Unmarshal(response.Body, result)
}

func (o *Operator) newAdminHandler() http.Handler {
	mux := worker.NewAdminMux(promhttp.HandlerFor(o.metrics.registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("POST "+approvalsPath, o.handleApproval)
	mux.HandleFunc(archivePath, o.handleArchive)
	return mux
}

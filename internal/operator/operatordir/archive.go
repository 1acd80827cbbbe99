package operatordir

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"

	"github.com/pelletier/go-toml/v2"

	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/internal/platform/objectstore"
	"petrel.example/petrel/internal/platform/textfile"
)

// ArchiveCredentialsName is the optional file with the AWS_* variables of Config.Archive, as a JSON object.
const ArchiveCredentialsName = "archive-credentials.json"

var archiveLine = regexp.MustCompile(`(?m)^[ \t]*["']?archive["']?[ \t]*=.*\n?`)

// GetArchiveLocation returns Config.Archive, with a directory resolved against d, or "" if that is not set.
func (d *Directory) GetArchiveLocation() (string, error) {
	location := strings.TrimSpace(d.Config.Archive)
	if location == "" || objectstore.IsBucket(location) {
		return location, nil
	} else if strings.Contains(location, ":/") {
		return "", errors.New("archive: expected s3://BUCKET/PREFIX or a directory; AWS_ENDPOINT_URL names the server")
	}
	return filepath.Abs(d.GetPath(location))
}

// ReadArchiveEnvironment returns the AWS_* variables of this process.
func ReadArchiveEnvironment() map[string]string {
	variables := map[string]string{}
	for _, name := range objectstore.VariableNames {
		if value := os.Getenv(name); value != "" {
			variables[name] = value
		}
	}
	return variables
}

// ReadArchiveVariables returns the content of ArchiveCredentialsName, or without that file ReadArchiveEnvironment.
func (d *Directory) ReadArchiveVariables() (variables map[string]string, err error) {
	path := d.GetSecretPath(ArchiveCredentialsName)
	text, err := textfile.ReadFile(path, maxFileSize)
	if errors.Is(err, fs.ErrNotExist) {
		return ReadArchiveEnvironment(), nil
	} else if err == nil && json.Unmarshal(text, &variables) != nil { // Its error can quote a secret.
		err = fmt.Errorf("%s: expected a JSON object of strings, such as {\"AWS_ACCESS_KEY_ID\": \"...\"}", path)
	}
	return variables, err
}

// SaveArchive stores Config.Archive in config.toml, whose other lines stay, and the variables of a bucket.
// Both files belong to the owner of config.toml, because root may run this for the service's user.
func (d *Directory) SaveArchive(variables map[string]string) error {
	path := d.GetPath(ConfigName)
	text, err := textfile.ReadFile(path, maxFileSize)
	if err != nil {
		return err
	}
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	line, err := toml.Marshal(map[string]string{"archive": d.Config.Archive})
	if err != nil {
		return err
	}
	text = fmt.Appendf(nil, "%s\n%s", strings.TrimRight(archiveLine.ReplaceAllString(string(text), ""), "\n"), line)
	if _, err := parseConfig(text); err != nil {
		return fmt.Errorf("cannot set archive in %s: %w", path, err)
	}
	userID := int(info.Sys().(*syscall.Stat_t).Uid)
	if objectstore.IsBucket(d.Config.Archive) {
		encoded, _ := json.MarshalIndent(variables, "", "  ")
		if err := durable.WriteOwnedFile(d.GetPath(ArchiveCredentialsName), encoded, 0o600, userID); err != nil {
			return err
		}
	}
	return durable.WriteOwnedFile(path, text, info.Mode().Perm(), userID)
}

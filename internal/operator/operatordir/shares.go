package operatordir

import (
	"errors"
	"fmt"
	"path/filepath"

	"petrel.example/petrel/protocol"
)

// sharesName is the directory of the share files within DataName, which no backup includes.
const sharesName = "shares"

// ListShareDirectories returns the directories that each hold this operator's shares of the later keys of a network.
func (d *Directory) ListShareDirectories(networkID protocol.Hash) ([]string, error) {
	directories := []string{filepath.Join(d.GetPath(DataName), sharesName)}
	if d.Config.ShareCopyDirectory == "" {
		return directories, nil
	}
	root, rootErr := resolvePath(d.Path)
	copyRoot, copyErr := resolvePath(d.GetPath(d.Config.ShareCopyDirectory))
	relative, relativeErr := filepath.Rel(root, copyRoot)
	if err := errors.Join(rootErr, copyErr, relativeErr); err != nil {
		return nil, fmt.Errorf("share_copy_directory: %w", err)
	} else if filepath.IsLocal(relative) {
		return nil, fmt.Errorf(
			"share_copy_directory %q: expected a path outside %s, whose backup would keep erased shares",
			d.Config.ShareCopyDirectory, root)
	}
	name := fmt.Sprintf("%.16s-%.16s", networkID.String(), d.GetPublicKey().String())
	return append(directories, filepath.Join(copyRoot, name)), nil
}

// resolvePath returns path as an absolute one, without symbolic links in the part of it that can be read.
func resolvePath(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil || filepath.Dir(path) == path {
		return path, err
	}
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		return resolved, nil
	}
	parent, err := resolvePath(filepath.Dir(path))
	return filepath.Join(parent, filepath.Base(path)), err
}

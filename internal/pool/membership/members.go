// Package membership decides which workers belong to a pool, and forms their layouts. A worker keeps one
// session with its coordinator. Over the sessions the coordinator sets up each layout, which has its own
// connections between every two members. docs/pools.md is the operator's guide.
package membership

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/internal/platform/textfile"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/protocol"
)

const (
	// TokenLifetime is how long a worker can join with a token.
	TokenLifetime = 24 * time.Hour

	memberListVersion = 1
	maxMemberListSize = 1 << 20
)

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// Member is an entry of the member list.
type Member struct {
	Name string `json:"name"`
	// Key is zero until the worker has joined.
	Key         protocol.PublicKey `json:"key,omitzero"`
	TokenHash   protocol.Hash      `json:"token_hash,omitzero"`
	TokenExpiry time.Time          `json:"token_expiry,omitzero"`
	// IsLeaving is set by MarkLeaving.
	IsLeaving bool `json:"is_leaving,omitzero"`
}

// HasJoined reports whether the member's token has been used.
func (m Member) HasJoined() bool { return m.Key != protocol.PublicKey{} }

// MemberList is the path of the file that lists a pool's workers, in the order of their ranges.
// Commands and the running coordinator may change it concurrently.
type MemberList string

type memberListFile struct {
	Version int      `json:"version"`
	Workers []Member `json:"workers"`
}

// Read returns the members. A missing file has none.
func (l MemberList) Read() ([]Member, error) {
	text, err := textfile.ReadFile(string(l), maxMemberListSize)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var file memberListFile
	if err := json.Unmarshal(text, &file); err != nil {
		return nil, fmt.Errorf("%s: %w", l, err)
	}
	if file.Version != memberListVersion || len(file.Workers) > pool.MaxWorkerCount {
		return nil, fmt.Errorf("%s: version %d with %d workers, expected version %d with at most %d",
			l, file.Version, len(file.Workers), memberListVersion, pool.MaxWorkerCount)
	}
	return file.Workers, nil
}

func (l MemberList) update(edit func([]Member) ([]Member, error)) error {
	// The file is replaced by each write, so its directory carries the lock.
	lock := flock.New(filepath.Dir(string(l)), flock.SetFlag(os.O_RDONLY))
	if err := lock.Lock(); err != nil {
		return err
	}
	defer lock.Unlock()
	members, err := l.Read()
	if err != nil {
		return err
	}
	if members, err = edit(members); err != nil {
		return err
	}
	text, err := json.MarshalIndent(memberListFile{memberListVersion, members}, "", "  ")
	if err != nil {
		return err
	}
	return durable.WriteFile(string(l), append(text, '\n'), 0o644)
}

// Add appends member. It replaces an entry of the same name that has the same key, or has not joined.
func (l MemberList) Add(member Member) error {
	if !namePattern.MatchString(member.Name) {
		return fmt.Errorf("worker name %q: expected 1 to 63 letters, digits, dots, hyphens or underscores", member.Name)
	}
	return l.update(func(members []Member) ([]Member, error) {
		members = slices.DeleteFunc(members, func(m Member) bool {
			return m.Name == member.Name && (!m.HasJoined() || m.Key == member.Key)
		})
		if slices.ContainsFunc(members, func(m Member) bool { return m.Name == member.Name }) {
			return nil, fmt.Errorf("worker %q has already joined; remove it first, or choose another name", member.Name)
		}
		if len(members) == pool.MaxWorkerCount {
			return nil, fmt.Errorf("the pool has %d workers, which is the limit", len(members))
		}
		return append(members, member), nil
	})
}

// Invite adds a member called name, and returns the secret with which one worker can take that entry.
func (l MemberList) Invite(name string, now time.Time) (secret TokenSecret, err error) {
	rand.Read(secret[:])
	expiry := now.Add(TokenLifetime).UTC().Truncate(time.Second)
	return secret, l.Add(Member{Name: name, TokenHash: sha256.Sum256(secret[:]), TokenExpiry: expiry})
}

// Remove deletes the member called name with no handover, and so also revokes an unused token.
func (l MemberList) Remove(name string) error {
	return l.update(func(members []Member) ([]Member, error) {
		index, err := findName(members, name)
		if err != nil {
			return nil, err
		}
		return slices.Delete(members, index, index+1), nil
	})
}

func findName(members []Member, name string) (int, error) {
	var names []string
	for index, member := range members {
		if member.Name == name {
			return index, nil
		}
		names = append(names, member.Name)
	}
	return 0, fmt.Errorf("no worker is called %q; the pool has %q", name, names)
}

// redeemToken gives the entry of secret to key, and returns its name. The same key may repeat the call.
func (l MemberList) redeemToken(secret TokenSecret, key protocol.PublicKey, now time.Time) (name string, err error) {
	err = l.update(func(members []Member) ([]Member, error) {
		index := slices.IndexFunc(members, func(m Member) bool { return m.TokenHash == sha256.Sum256(secret[:]) })
		if index < 0 {
			return nil, errors.New("the token is unknown: it is mistyped, replaced by a later one, or revoked")
		}
		member, keyIndex := &members[index], findMember(members, key)
		switch {
		case keyIndex == index:
		case keyIndex >= 0:
			return nil, fmt.Errorf("this worker has already joined as %q", members[keyIndex].Name)
		case member.HasJoined():
			return nil, errors.New("the token has already been used by another worker")
		case now.After(member.TokenExpiry):
			return nil, fmt.Errorf("the token expired at %s", member.TokenExpiry.Format(time.RFC3339))
		}
		member.Key, name = key, member.Name
		return members, nil
	})
	return name, err
}

func findMember(members []Member, key protocol.PublicKey) int {
	return slices.IndexFunc(members, func(m Member) bool { return m.HasJoined() && m.Key == key })
}

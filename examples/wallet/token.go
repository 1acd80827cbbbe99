package main

import (
	"context"
	"crypto/rand"
	"encoding"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"

	"github.com/cloudflare/circl/oprf"
	"github.com/cloudflare/circl/zk/dleq"

	"petrel.example/petrel/protocol"
)

// A token is the output of the verifiable OPRF of RFC 9497, under the key k of
// its denomination, for the input x of encodeTokenInput:
//
//	device:    B = b·H(x) for a random blind b
//	back end:  E = k·B, with a proof that k is the key behind the pinned k·G
//	device:    token = Hash(x, E/b)
//	worker:    accepts if token = Hash(x, k·H(x))
//
// B is uniform whatever x is, so the back end cannot link a token to its charge.
var tokenSuite = oprf.SuiteRistretto255

var denominations = []int{1, 10, 100}

// tokenKeys holds the encoded private or public key of each denomination. It is
// nil in a wallet without tokens.
type tokenKeys map[int]protocol.HexBytes

// The kinds of tokenKeys. A key file is a JSON object with one of them as its member.
const (
	privateKeyKind = "private"
	publicKeyKind  = "public"
)

// generateTokenKeys never replaces a file, because issued tokens would become worthless. It completes an interrupted run.
func generateTokenKeys(directory string) error {
	privatePath, publicPath := filepath.Join(directory, "private.json"), filepath.Join(directory, "public.json")
	if _, err := os.Stat(publicPath); err == nil {
		return fmt.Errorf("%s: %w", publicPath, os.ErrExist)
	}
	privateKeys, publicKeys := tokenKeys{}, tokenKeys{}
	for _, denomination := range denominations {
		key, err := oprf.GenerateKey(tokenSuite, rand.Reader)
		if err != nil {
			return err
		}
		privateKeys[denomination] = encodeBinary(key)
	}
	var stored map[string]tokenKeys
	if err := createKeyFile(privatePath, privateKeyKind, privateKeys); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	} else if err := readJSONFile(privatePath, privatePath, &stored); err != nil {
		return err
	}
	for _, denomination := range denominations {
		key := &oprf.PrivateKey{}
		if err := key.UnmarshalBinary(tokenSuite, stored[privateKeyKind][denomination]); err != nil {
			return fmt.Errorf("%s: denomination %d: %w", privatePath, denomination, err)
		}
		publicKeys[denomination] = encodeBinary(key.Public())
	}
	return createKeyFile(publicPath, publicKeyKind, publicKeys)
}

// createKeyFile gives the file its name only once it is complete.
func createKeyFile(path, kind string, keys tokenKeys) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), ".keygen-*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	if err := errors.Join(json.NewEncoder(file).Encode(map[string]tokenKeys{kind: keys}), file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Link(file.Name(), path)
}

// loadTokenKeys reads the file of the flag -token-keys.
func loadTokenKeys(kind string) (tokenKeys, error) {
	if *tokenKeysPath == "" {
		return nil, nil
	}
	var keysByKind map[string]tokenKeys
	if err := readJSONFile("-token-keys", *tokenKeysPath, &keysByKind); err != nil {
		return nil, err
	} else if len(keysByKind[kind]) == 0 {
		return nil, fmt.Errorf("-token-keys: the file has no %s keys", kind)
	}
	return keysByKind[kind], nil
}

// encodeBinary is for the values of tokenSuite, whose encoding cannot fail.
func encodeBinary(value encoding.BinaryMarshaler) []byte {
	encoded, _ := value.MarshalBinary()
	return encoded
}

// tokenRequest asks for a token. The back end charges once for each distinct request.
type tokenRequest struct {
	Amount  int    `json:"amount"`
	Blinded []byte `json:"blinded"`
}

// tokenOrder is the body of POST /token.
type tokenOrder struct {
	tokenRequest
	Backup []byte `json:"backup"` // A result of seed.encryptBackup.
	// PinnedKey, if set, is the public key under which the device accepts the token. It is the same for all users.
	PinnedKey []byte `json:"pinned_key,omitempty"`
}

type tokenResponse struct {
	Evaluated []byte `json:"evaluated"`
	Proof     []byte `json:"proof"`
}

// obtainToken runs the device's side with the public keys. The same input and blind
// give the same request. It refuses a response under any other key than the pinned
// one, with which the back end could tag this user.
func (keys tokenKeys) obtainToken(amount int, input, encodedBlind []byte, sendRequest func(tokenRequest) (tokenResponse, error)) ([]byte, error) {
	key, blind := &oprf.PublicKey{}, tokenSuite.Group().NewScalar()
	if err := errors.Join(key.UnmarshalBinary(tokenSuite, keys[amount]), blind.UnmarshalBinary(encodedBlind)); err != nil {
		return nil, err
	}
	blinder := oprf.NewVerifiableClient(tokenSuite, key)
	state, request, err := blinder.DeterministicBlind([][]byte{input}, []oprf.Blind{blind})
	if err != nil {
		return nil, err
	}
	response, err := sendRequest(tokenRequest{amount, encodeBinary(request.Elements[0])})
	if err != nil {
		return nil, err
	}
	evaluated, proof := tokenSuite.Group().NewElement(), &dleq.Proof{}
	if err := errors.Join(evaluated.UnmarshalBinary(response.Evaluated), proof.UnmarshalBinary(tokenSuite.Group(), response.Proof)); err != nil {
		return nil, err
	}
	tokens, err := blinder.Finalize(state, &oprf.Evaluation{Elements: []oprf.Evaluated{evaluated}, Proof: proof})
	if err != nil {
		return nil, fmt.Errorf("the back end did not use the pinned key of denomination %d: %w", amount, err)
	}
	return tokens[0], nil
}

// tokenAuthority holds the private key of each denomination. It is nil in a wallet without tokens.
type tokenAuthority map[int]oprf.VerifiableServer

// loadTokenAuthority refuses any keys but the first ones that were used with db. A worker
// with other keys than the back end would take each token for a forgery.
func loadTokenAuthority(ctx context.Context, db *database) (tokenAuthority, error) {
	keys, err := loadTokenKeys(privateKeyKind)
	if keys == nil {
		return nil, err
	}
	authority, publicKeys := tokenAuthority{}, tokenKeys{}
	for denomination, encoded := range keys {
		key := &oprf.PrivateKey{}
		if err := key.UnmarshalBinary(tokenSuite, encoded); err != nil {
			return nil, fmt.Errorf("-token-keys: denomination %d: %w", denomination, err)
		}
		publicKeys[denomination] = encodeBinary(key.Public()) // Public caches its result without a lock, so call it before concurrent use.
		authority[denomination] = oprf.NewVerifiableServer(tokenSuite, key)
	}
	return authority, db.updateRecords(ctx, func(tx *transaction) error {
		if issuing := (tokenKeys{}); tx.readValue(issuingKeysKey, &issuing) && !reflect.DeepEqual(issuing, publicKeys) {
			return errors.New("-token-keys: the -data directory has issued tokens under other token keys, which cannot change; see docs/tokens.md")
		} else if stored := (tokenKeys{}); tx.readValue("token-keys", &stored) && !reflect.DeepEqual(stored, publicKeys) {
			return errors.New("-token-keys: the -data directory was first used with other token keys; see docs/tokens.md")
		}
		tx.writeValue("token-keys", publicKeys)
		return nil
	})
}

// issuingKeysKey is the database key of the public keys of the issued tokens. Under other keys, an unspent
// token would be a forgery, and the repeated request of a spent one would give a new token without a debit.
const issuingKeysKey = "issuing-token-keys"

func (a tokenAuthority) recordIssuingKeys(tx *transaction) {
	publicKeys := tokenKeys{}
	for denomination, server := range a {
		publicKeys[denomination] = encodeBinary(server.PublicKey())
	}
	tx.writeValue(issuingKeysKey, publicKeys)
}

func (a tokenAuthority) evaluateRequest(request tokenRequest) (tokenResponse, error) {
	server, isDenomination := a[request.Amount]
	blinded := tokenSuite.Group().NewElement()
	if !isDenomination {
		return tokenResponse{}, fmt.Errorf("amount %d is not a denomination", request.Amount)
	} else if blinded.UnmarshalBinary(request.Blinded) != nil || blinded.IsIdentity() {
		return tokenResponse{}, errors.New("the blinded element is invalid")
	}
	evaluation, err := server.Evaluate(&oprf.EvaluationRequest{Elements: []oprf.Blinded{blinded}})
	if err != nil {
		return tokenResponse{}, err
	}
	return tokenResponse{encodeBinary(evaluation.Elements[0]), encodeBinary(evaluation.Proof)}, nil
}

func (a tokenAuthority) isTokenValid(p instruction) bool {
	server, isDenomination := a[int(p.Amount)]
	return isDenomination && server.VerifyFinalize(p.encodeTokenInput(), p.Token[:])
}

package token

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/protocol"
)

var testDenominations = []uint32{1, 10, 100}

// generateKeys returns one epoch for each start, which is relative to now.
func generateKeys(t *testing.T, starts ...time.Duration) *PrivateKeys {
	keys := &PrivateKeys{}
	for _, start := range starts {
		if err := keys.AddEpoch(time.Now().Add(start), testDenominations); err != nil {
			t.Fatal(err)
		}
	}
	return keys
}

// newDevice returns a device whose back end evaluates with epochNumber of signer, after alter has seen each purchase.
func newDevice(pinned *PublicKeys, signer *PrivateKeys, epochNumber uint32, alter func(*Purchase)) *Device {
	return &Device{
		Keys: pinned,
		Seed: Seed{1},
		CallBackend: func(_ context.Context, request Request) (response Response, err error) {
			for _, purchase := range request.Purchases {
				alter(&purchase)
				response.Evaluations = append(
					response.Evaluations,
					cryptotest.Must(signer.EvaluatePurchase(epochNumber, purchase)),
				)
			}
			return response, nil
		},
	}
}

func keepPurchase(*Purchase) {}

func listRecipients(count int) (recipients []Recipient) {
	for index := range count {
		recipients = append(recipients, cryptotest.Must(NewRecipient(fmt.Append(nil, "shop-", index))))
	}
	return recipients
}

// The example wallet of release 0.4.0 has written the file.
func TestTokenOfRelease040(t *testing.T) {
	var stored struct {
		Seed, Blinded   protocol.Hash
		Name, Recipient string
		Amount          uint64
		Backup, Payload protocol.HexBytes
		Keys            json.RawMessage
	}
	if err := json.Unmarshal(cryptotest.Must(os.ReadFile("testdata/release-0.4.0.json")), &stored); err != nil {
		t.Fatal(err)
	}
	keys := cryptotest.Must(ParsePrivateKeys(stored.Keys))
	if err := keys.AddEpoch(time.Now().Add(-time.Hour), []uint32{10}); err != nil {
		t.Fatal(err)
	}
	device := newDevice(&keys.PublicKeys, keys, 0, func(purchase *Purchase) { purchase.Backup = stored.Backup })
	device.Seed = Seed(stored.Seed)
	recipient := cryptotest.Must(NewRecipient([]byte(stored.Recipient)))
	purchased := cryptotest.Must(device.BuyTokens(t.Context(), stored.Name, stored.Amount, []Recipient{recipient}))[0]
	if payload := purchased.EncodePayload(); purchased.Blinded != stored.Blinded ||
		!bytes.Equal(payload[:], stored.Payload) {
		t.Errorf(
			"request %s and payload %x, expected %s and %s",
			purchased.Blinded,
			payload,
			stored.Blinded,
			stored.Payload,
		)
	}
	if !cryptotest.Must(keys.VerifyTokens(t.Context(), 0, []Token{DecodePayload(protocol.Payload(stored.Payload))}))[0] {
		t.Error("the stored token is invalid")
	}
}

func TestEveryByteOfATokenIsAuthenticated(t *testing.T) {
	keys := generateKeys(t, -time.Hour, time.Hour)
	genuine := cryptotest.Must(newDevice(&keys.PublicKeys, keys, 0, keepPurchase).BuyTokens(t.Context(), "1", 10, listRecipients(1)))[0].Token
	tokens := []Token{genuine, {genuine.Recipient, 100, genuine.Serial, genuine.Authenticator}}
	for offset := range tokenSize {
		payload := genuine.EncodePayload()
		payload[offset] ^= 1
		tokens = append(tokens, DecodePayload(payload))
	}
	if isValid := cryptotest.Must(
		keys.VerifyTokens(t.Context(), 0, tokens),
	); !isValid[0] ||
		slices.Contains(isValid[1:], true) {
		t.Errorf("verdicts %v, expected only the first to be true", isValid)
	}
	if cryptotest.Must(keys.VerifyTokens(t.Context(), 1, tokens))[0] {
		t.Error("the token is valid in another epoch")
	}
}

func TestBackendCannotChooseTheKey(t *testing.T) {
	keys := generateKeys(t, -48*time.Hour, -time.Hour, time.Hour)
	otherBackup := (&Seed{1}).encryptBackup(Token{Amount: 10}, 0)
	for name, device := range map[string]*Device{
		"a key of its own":            newDevice(&keys.PublicKeys, generateKeys(t, -48*time.Hour, -time.Hour), 1, keepPurchase),
		"an earlier epoch":            newDevice(&keys.PublicKeys, keys, 0, keepPurchase),
		"a later epoch":               newDevice(&keys.PublicKeys, keys, 2, keepPurchase),
		"another denomination":        newDevice(&keys.PublicKeys, keys, 1, func(p *Purchase) { p.Amount = 100 }),
		"the backup of another token": newDevice(&keys.PublicKeys, keys, 0, func(p *Purchase) { p.Backup = otherBackup }),
		"no backup":                   newDevice(&keys.PublicKeys, keys, 0, func(p *Purchase) { p.Backup = nil }),
	} {
		if _, err := device.BuyTokens(t.Context(), "1", 10, listRecipients(1)); !errors.Is(err, ErrWrongKey) {
			t.Errorf("%s: error %v, expected ErrWrongKey", name, err)
		}
	}
}

func TestAmountsAndRecipients(t *testing.T) {
	keys := generateKeys(t, 0)
	if split := cryptotest.Must(keys.SplitAmount(213)); !slices.Equal(split, []uint32{100, 100, 10, 1, 1, 1}) {
		t.Errorf("213 splits into %v", split)
	}
	for _, amount := range []uint64{0, 6401, 1 << 63} {
		if split, err := keys.SplitAmount(amount); err == nil {
			t.Errorf("%d splits into %v, expected an error", amount, split)
		}
	}
	device := newDevice(&keys.PublicKeys, keys, 0, keepPurchase)
	for _, recipients := range [][]Recipient{listRecipients(2), slices.Repeat(listRecipients(1), 3)} {
		if _, err := device.BuyTokens(t.Context(), "1", 21, recipients); !errors.Is(err, ErrRepeatedRecipient) {
			t.Errorf("error %v, expected ErrRepeatedRecipient", err)
		}
	}
	device.AllowRepeatedRecipient = true
	tokens := cryptotest.Must(device.BuyTokens(t.Context(), "1", 20, listRecipients(1)))
	if tokens[0].Recipient != tokens[1].Recipient || tokens[0].Serial == tokens[1].Serial {
		t.Errorf("tokens %v, expected one recipient and two serial numbers", tokens)
	}
}

func TestEpochOnSale(t *testing.T) {
	keys := generateKeys(t, -48*time.Hour, -24*time.Hour, 0, 24*time.Hour)
	for offset, expected := range map[time.Duration][]uint32{-time.Hour: {1}, -time.Minute: {1, 2}, time.Minute: {1, 2}, time.Hour: {2}} {
		var actual []uint32
		for _, epoch := range keys.ListEpochs() {
			if _, err := keys.FindEpochOnSale(epoch.ID, time.Now().Add(offset)); err == nil {
				actual = append(actual, epoch.Number)
			}
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("epochs %v are on sale at %v, expected %v", actual, offset, expected)
		}
	}
}

func TestKeyFiles(t *testing.T) {
	keys := generateKeys(t, 0, time.Hour)
	private, public := string(keys.EncodePrivateKeys()), string(keys.EncodePublicKeys())
	saved := "\ufeff" + strings.ReplaceAll(private, "\n", "\r\n")
	if parsed := cryptotest.Must(ParsePrivateKeys([]byte(saved))); string(parsed.EncodePublicKeys()) != public {
		t.Errorf("public keys %s, expected %s", parsed.EncodePublicKeys(), public)
	}
	if id := cryptotest.Must(ParsePublicKeys([]byte(public))).epochs[1].ID; id != keys.epochs[1].ID {
		t.Errorf("epoch ID %s, expected %s", id, keys.epochs[1].ID)
	}
	if _, err := ParsePublicKeys([]byte(private)); err == nil {
		t.Error("private keys are accepted as public ones")
	}
	formatKey := func(epoch int, denomination uint32) string {
		return protocol.Hash(keys.epochs[epoch].privateKeys[denomination].Encoded).String()
	}
	for text, expected := range map[string]string{
		public: "expected private keys",
		"{}":   "no epoch",
		strings.Replace(private, formatKey(0, 10), formatKey(0, 1), 1):         "key of another",
		strings.Replace(private, formatKey(1, 1), formatKey(0, 1), 1):          "key of another",
		strings.Replace(private, formatKey(0, 1), strings.Repeat("0", 64), 1):  "nonzero scalar",
		strings.Replace(private, formatKey(0, 1), formatKey(0, 1)[:63]+"x", 1): "token keys",
		strings.Replace(private, `"100"`, `"50"`, 1):                           "the denominations are",
		strings.Replace(private, `"number": 1`, `"number": 0`, 1):              "must be greater",
	} {
		_, err := ParsePrivateKeys([]byte(text))
		if err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), formatKey(0, 1)[:16]) {
			t.Errorf("error %v, expected %q and no key", err, expected)
		}
	}
}

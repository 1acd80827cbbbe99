package operator

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"os"
	"slices"

	"petrel.example/petrel/internal/machine/recovery"
)

// describeHost returns the recovery.Host of this process. Only Linux has a boot ID.
func (o *Operator) describeHost() recovery.Host {
	bootID, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	host := recovery.Host{BootID: cmp.Or(string(bootID), "unknown"), IsDataTrusted: o.options.Store.IsTrusted, IsLossAccepted: o.options.IsLossAccepted}
	rand.Read(host.Secret[:])
	rosterID := o.network.GetRosterID() // A checkpoint of an earlier roster proves no loss.
	host.LastingSecret = sha256.Sum256(slices.Concat([]byte("petrel/v1/checkpoint-secret"), rosterID[:], o.options.Directory.IdentityKey.Seed()))
	return host
}

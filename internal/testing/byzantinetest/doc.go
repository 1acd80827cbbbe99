// Package byzantinetest holds only tests. Each runs nine production operators in
// one process, with real sockets, disks and cryptography, and makes up to four
// malicious: the test holds their keys, alters or drops what they send, and sends
// messages of its own in their name.
//
// Every test checks that the honest operators publish the expected outputs with a
// valid transcript, that none released a share for a list that the decryption gate
// must refuse, and that each item of /v1/evidence verifies and names a malicious
// operator. A failure that begins with P1 to P6 names its promise in docs/security.md.
package byzantinetest

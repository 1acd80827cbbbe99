package main

// These root certificates apply only where the system has none, as in the container image.
import _ "golang.org/x/crypto/x509roots/fallback"

package apitest

import (
	"net/http"

	"petrel.example/petrel/internal/operator/api"
)

// Fork returns a second, empty history of the same network. The given operators
// serve it until their faults are replaced.
func (c *Cluster) Fork(operators ...int) *Cluster {
	fork := &Cluster{Network: c.Network, roundAdded: make(chan struct{})}
	for _, operator := range operators {
		server := c.Servers[operator-1]
		config := server.Config
		config.Backend = &backend{fork, server}
		handler := api.New(config)
		server.SetFaults(Faults{Intercept: func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
			handler.ServeHTTP(writer, request)
		}})
	}
	return fork
}

// InterceptSubmissions returns an Interceptor that applies intercept only to POST requests.
func InterceptSubmissions(intercept Interceptor) Interceptor {
	return func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if request.Method == http.MethodPost {
			intercept(writer, request, honest)
		} else {
			honest.ServeHTTP(writer, request)
		}
	}
}

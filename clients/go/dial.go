package pennyrail

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"time"
)

const idleTimeout, dialTimeout = 30 * time.Second, 10 * time.Second

// newConnections gives those of one lane to one node.
func newConnections(given *tls.Config) *http.Transport {
	config := given.Clone()
	if config != nil {
		// Another transport that shares the configuration may have added HTTP/2, which this one does not speak.
		config.NextProtos = nil
	}
	return &http.Transport{
		DialContext: dial, TLSClientConfig: config, TLSHandshakeTimeout: dialTimeout,
		MaxIdleConnsPerHost: maxRequests[transfers], IdleConnTimeout: idleTimeout, DisableCompression: true,
	}
}

func dial(ctx context.Context, network, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	addresses, err := net.DefaultResolver.LookupHost(ctx, host)
	if err != nil {
		return nil, err
	}
	return firstToAnswer(ctx, addresses, func(host string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, net.JoinHostPort(host, port))
	})
}

// One address is tried alone for this long, before the next is tried beside it, as in Happy Eyeballs (RFC 8305).
const headStart = 250 * time.Millisecond

// firstToAnswer passes over addresses that are closed or silent. It closes the other connections once the context has ended.
func firstToAnswer(ctx context.Context, waiting []string, connect func(string) (net.Conn, error)) (net.Conn, error) {
	connected, failed := make(chan net.Conn), make(chan error, len(waiting))
	var err error
	for open := len(waiting); open > 0; {
		if len(waiting) > 0 {
			go func(address string) {
				connection, err := connect(address)
				if err != nil {
					failed <- err
					return
				}
				select {
				case connected <- connection:
				case <-ctx.Done():
					connection.Close()
					failed <- ctx.Err()
				}
			}(waiting[0])
			waiting = waiting[1:]
		}
		select {
		case connection := <-connected:
			return connection, nil
		case err = <-failed:
			open--
		case <-time.After(headStart):
		}
	}
	return nil, err
}

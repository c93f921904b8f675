package pennyrail

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"sync/atomic"
	"time"
)

// lane is a kind of call. Each has its own connections, so that those which wait for the archive hold up no payment.
type lane int

const (
	others lane = iota
	transfers
	history
	greetings
	lanes
)

type call struct {
	method, path string
	body         []byte
	key          string
	// The fields by which its success is told from a proxy's own JSON. Nil if that has no body.
	form []string
	// The key that its answer must name.
	about string
	// The account whose leader it goes to.
	account string
	lane    lane
	// Whether a sound node may hold it back, and for how much longer than any other call.
	isPatient bool
	nodeWait  time.Duration
}

var errSilent = errors.New("it was silent while another node answered")

// exchange makes one attempt at one node. Any error is a [*failure].
func (ns *nodes) exchange(ctx context.Context, n *node, asked *call, timeout time.Duration, read func(*http.Response) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	ns.Lock()
	trust, hasOthers := n.trust, len(ns.order) > 1
	ns.Unlock()
	defer context.AfterFunc(trust, func() { cancel(errSilent) })()
	if err := n.gates[asked.lane].enter(ctx); err != nil {
		return &failure{reason: err.Error(), wasNotSent: true}
	}
	defer n.gates[asked.lane].leave()

	began := time.Now()
	defer time.AfterFunc(timeout, func() { cancel(context.DeadlineExceeded) }).Stop()
	var wasConnected atomic.Bool
	watched, endWatch := context.WithCancel(ctx)
	defer endWatch()
	if hasOthers && !asked.isPatient {
		hasArrived := func() bool { return wasConnected.Load() && len(asked.body) <= maxQuickBytes }
		defer time.AfterFunc(ns.patience(), func() { ns.watch(watched, n, began, hasArrived) }).Stop()
	}
	trace := &httptrace.ClientTrace{
		GotConn: func(httptrace.GotConnInfo) { wasConnected.Store(true) },
		Got1xxResponse: func(int, textproto.MIMEHeader) error {
			ns.with(func(n *node) { n.heard = time.Now() }, n)
			endWatch()
			return nil
		},
	}
	request, err := http.NewRequestWithContext(httptrace.WithClientTrace(ctx, trace), asked.method, n.url+asked.path, bytes.NewReader(asked.body))
	if err != nil {
		return &failure{reason: err.Error(), wasNotSent: true}
	}
	// With this the library would repeat a change by itself, and its refusal would pass for that of a first attempt.
	request.GetBody, request.Header = nil, ns.header.Clone()
	request.Header.Set("Connection", "keep-alive, "+pulse)
	if asked.key != "" {
		request.Header.Set("Idempotency-Key", asked.key)
	}
	if asked.path == batchPath {
		request.Header.Set("Accept", "application/x-ndjson, application/json, application/problem+json")
	}
	response, err := n.connections.RoundTrip(request)
	if err == nil {
		defer response.Body.Close()
		ns.hear(n, response, time.Since(began))
		// A batch whose answer has begun gets no pulse that this would hear.
		if response.Header.Get("Connection") == pulse {
			endWatch()
		}
		err = read(response)
	}
	if err == nil {
		return nil
	}
	// Whatever broke one connection has probably broken the idle ones.
	if wasConnected.Load() && ctx.Err() == nil {
		n.connections.CloseIdleConnections()
	}
	return &failure{reason: err.Error(), wasNotSent: !wasConnected.Load()}
}

func sleep(ctx context.Context, span time.Duration) {
	select {
	case <-time.After(span):
	case <-ctx.Done():
	}
}

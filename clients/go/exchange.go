package pennyrail

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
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
	// Whether a sound node may hold it back, and how much longer it may take than any other call.
	isPatient bool
	nodeWait  time.Duration
}

var errSilent = errors.New("it was silent while another node answered")

// exchange makes one attempt at one node. Any error is a [*failure].
func (ns *nodes) exchange(caller context.Context, n *node, asked *call, timeout time.Duration, read func(*http.Response) error) error {
	ns.Lock()
	trust, hasOthers := n.trust, len(ns.order) > 1
	ns.Unlock()
	wanted, abandon := context.WithCancelCause(caller)
	defer abandon(nil)
	defer context.AfterFunc(trust, func() { abandon(errSilent) })()
	part := partOf(asked)
	if err := n.gates[asked.lane].enter(wanted, part); err != nil {
		return &failure{reason: err.Error(), wasNotSent: true}
	}

	// A token may have only so many connections, so a lane with no other request under way borrows those of payments.
	connections := n.connections[asked.lane]
	if n.gates[asked.lane].hasOne() {
		connections = n.connections[transfers]
	}

	// The request has a context of its own, since it may outlive its call.
	began := time.Now()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(caller), timeout)
	end := func() { cancel(); n.gates[asked.lane].leave(part) }
	var wasConnected, wasHeard atomic.Bool
	// Whatever broke one connection, or kept it silent, has probably done so to the idle ones.
	loseConnection := func() {
		if wasConnected.Load() && (ctx.Err() == nil || ctx.Err() == context.DeadlineExceeded && !wasHeard.Load()) {
			connections.CloseIdleConnections()
		}
	}
	watched, endWatch := context.WithCancel(wanted)
	defer endWatch()
	if hasOthers && !asked.isPatient {
		hasArrived := func() bool { return wasConnected.Load() && len(asked.body) <= maxQuickBytes }
		defer time.AfterFunc(ns.patience(n), func() { ns.watch(watched, n, began, hasArrived) }).Stop()
	}
	trace := &httptrace.ClientTrace{
		GotConn:              func(httptrace.GotConnInfo) { wasConnected.Store(true) },
		GotFirstResponseByte: func() { wasHeard.Store(true) },
		Got1xxResponse: func(int, textproto.MIMEHeader) error {
			ns.with(func(n *node) { n.heard = time.Now() }, n)
			endWatch()
			return nil
		},
	}
	var response *http.Response
	var err error
	hasHead := make(chan struct{})
	go func() {
		defer close(hasHead)
		if response, err = ns.send(httptrace.WithClientTrace(ctx, trace), n, connections, asked); err == nil {
			ns.hear(n, response, time.Since(began))
		}
	}()
	select {
	case <-hasHead:
	case <-wanted.Done():
		if context.Cause(wanted) == errSilent && wasConnected.Load() {
			// The answer is still read, and dropped. So a node that was only late costs no handshake, and is soon trusted again.
			go func() {
				defer end()
				if <-hasHead; err == nil {
					discard(response)
					response.Body.Close()
				} else {
					loseConnection()
				}
			}()
			return &failure{reason: errSilent.Error()}
		}
	}
	defer end()
	defer context.AfterFunc(wanted, cancel)()
	if <-hasHead; err == nil {
		defer response.Body.Close()
		// A batch whose answer has begun gets no pulse that this would hear.
		if response.Header.Get("Connection") == pulse {
			endWatch()
		}
		err = read(response)
	}
	if err == nil {
		return nil
	}
	loseConnection()
	return &failure{reason: cmp.Or(context.Cause(wanted), err).Error(), wasNotSent: !wasConnected.Load()}
}

// send returns once the head of the response has come.
func (ns *nodes) send(ctx context.Context, n *node, connections *http.Transport, asked *call) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, asked.method, n.url+asked.path, bytes.NewReader(asked.body))
	if err != nil {
		return nil, err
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
	return connections.RoundTrip(request)
}

func discard(response *http.Response) error {
	_, err := io.Copy(io.Discard, response.Body)
	return err
}

func sleep(ctx context.Context, span time.Duration) {
	select {
	case <-time.After(span):
	case <-ctx.Done():
	}
}

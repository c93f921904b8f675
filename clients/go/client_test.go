package pennyrail

// What only this package can get wrong. The rest is tested through every client alike, in crates/pennyrail/tests/clients/packages.

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func forbid(response http.ResponseWriter, _ *http.Request) {
	response.WriteHeader(http.StatusForbidden)
	io.WriteString(response, `{"status": 403, "code": "forbidden", "detail": ""}`)
}

func clientOf(t *testing.T, server *httptest.Server, options Options) *Client {
	t.Cleanup(server.Close)
	client, err := New([]string{server.URL}, "token", options)
	if err != nil {
		t.Fatal(err)
	}
	return client
}

func requireAnswer(t *testing.T, client *Client) {
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if outcome := client.Transfer(ctx, NewKey(), NewTransfer{From: "1", To: "2", Amount: 1}); refusal(outcome.Cause) == nil {
		t.Fatal(outcome.Cause)
	}
}

// Bug 2073.
func TestStuckStatementsLeaveTheTokenConnectionsForPayments(t *testing.T) {
	var stuck atomic.Int32
	client := clientOf(t, httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if !strings.HasSuffix(request.URL.Path, "/entries") {
			forbid(response, request)
			return
		}
		stuck.Add(1)
		<-request.Context().Done()
	})), Options{Timeout: time.Minute, AttemptTimeout: time.Minute})
	ctx, cancel := context.WithCancel(t.Context())
	var all sync.WaitGroup
	defer all.Wait()
	defer cancel()
	for range 1100 {
		all.Add(1)
		go func() {
			defer all.Done()
			for range client.Entries(ctx, "1", Span{}, 0) {
			}
		}()
	}
	for before := int32(-1); stuck.Load() > before || before < 100; time.Sleep(time.Second) {
		before = stuck.Load()
	}
	if requireAnswer(t, client); stuck.Load() > 750 {
		t.Fatalf("they have %d connections", stuck.Load())
	}
}

// Bug 2076. Twice this time is negative, and four times is 0.
func TestAnEndlessAttemptDoesNotOverflow(t *testing.T) {
	var requests atomic.Int32
	requireAnswer(t, clientOf(t, httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if requests.Add(1) > 3 {
			forbid(response, request)
		}
	})), Options{Timeout: never, AttemptTimeout: 1 << 62}))
}

// Bug 2079.
func TestAConfigurationThatOffersHTTP2IsNotTakenAtItsWord(t *testing.T) {
	balancer := httptest.NewUnstartedServer(http.HandlerFunc(forbid))
	balancer.EnableHTTP2 = true
	balancer.StartTLS()
	shared := balancer.Client().Transport.(*http.Transport).TLSClientConfig
	shared.NextProtos = []string{"h2", "http/1.1"}
	requireAnswer(t, clientOf(t, balancer, Options{TLS: shared}))
	if len(shared.NextProtos) != 2 {
		t.Fatal("the caller's configuration has been changed")
	}
}

// Bug 2620. A list to which nothing has been appended is nil.
func TestATokenForAListOfNoAccountsIsNotMadeForAll(t *testing.T) {
	client := clientOf(t, httptest.NewServer(http.HandlerFunc(forbid)), Options{})
	var none []AccountId
	for _, token := range []NewToken{{Payers: &none}, {Payees: &none}} {
		if _, err := client.CreateToken(t.Context(), token); refusal(err) == nil || refusal(err).Code != CodeInvalidRequest {
			t.Fatal("the node was asked:", err)
		}
	}
}

// Bug 2563. The shard that has the upper half of the keys is dead, and so are the searches, which need it.
func TestCallsThatAreStuckAtOneShardHoldUpNoneForAnother(t *testing.T) {
	var halves [2][]string
	for id := range 2000 {
		half := keyOf(strconv.Itoa(id)) >> 63
		halves[half] = append(halves[half], strconv.Itoa(id))
	}
	healthy, dead := halves[0][0], halves[1]
	var stuck atomic.Int32
	client := clientOf(t, httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if strings.Contains(request.URL.Path+"/", "/"+healthy+"/") || request.URL.Path == batchPath {
			forbid(response, request)
			return
		}
		stuck.Add(1)
		<-request.Context().Done()
	})), Options{Timeout: time.Hour, AttemptTimeout: time.Hour})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var all sync.WaitGroup
	defer all.Wait()
	defer cancel()
	crowd := func(call func()) {
		all.Add(1)
		go func() { defer all.Done(); call() }()
	}
	for _, id := range dead[:600] {
		crowd(func() { client.Caps(ctx, id) })
		crowd(func() { client.BalanceAt(ctx, id, time.Now()) })
		crowd(func() { client.Audit(ctx) })
	}
	for int(stuck.Load()) < maxRequests[others]+maxRequests[history] && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	for range 100 {
		var calls sync.WaitGroup
		// Calls that are made together travel in batches.
		for range 4 {
			calls.Add(1)
			go func() {
				defer calls.Done()
				_, reading := client.Account(ctx, healthy)
				_, lookingUp := client.LookUp(ctx, healthy, NewKey())
				if refusal(reading) == nil || refusal(lookingUp) == nil {
					t.Error(reading, lookingUp)
				}
			}()
		}
		if calls.Wait(); t.Failed() {
			return
		}
	}
}

// Bug 2566. The token may have one connection, which a statement has left idle.
func TestAnIdleConnectionOfAnotherLaneGivesWayToAPayment(t *testing.T) {
	var holder atomic.Pointer[string]
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if own := holder.Load(); own == nil && holder.CompareAndSwap(nil, &request.RemoteAddr) || own != nil && *own == request.RemoteAddr {
			forbid(response, request)
			return
		}
		response.WriteHeader(http.StatusTooManyRequests)
		io.WriteString(response, `{"status": 429, "code": "over_limit", "detail": "`+tooManyConnections+`"}`)
	}))
	server.Config.ConnState = func(connection net.Conn, state http.ConnState) {
		if own := holder.Load(); state == http.StateClosed && own != nil && *own == connection.RemoteAddr().String() {
			holder.Store(nil)
		}
	}
	server.Start()
	client := clientOf(t, server, Options{Timeout: time.Minute})
	n := client.nodes.order[0]
	response, err := client.nodes.send(t.Context(), n, n.connections[history], &call{method: http.MethodGet, path: "/v1/audit"})
	if err != nil || discard(response) != nil {
		t.Fatal(err)
	}
	requireAnswer(t, client)
}

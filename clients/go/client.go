// Package pennyrail calls a Pennyrail ledger over HTTP. It makes idempotency keys, retries across nodes, sends each call to its
// account's leader, and gathers a busy caller's calls into batches.
//
// A call that takes a key gives an [Outcome]. Any other gives its answer, a [*Refused], or an error that wraps [ErrNoAnswer].
// A call whose context ends may still take effect.
package pennyrail

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"math"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"
)

const never = time.Duration(math.MaxInt64)

var isNodeURL = regexp.MustCompile(`^https?://[^\s,?#]+$`).MatchString

// Options may be left at their zero values.
type Options struct {
	// Timeout is for how long a call is retried. The default is 10 s.
	Timeout time.Duration
	// AttemptTimeout is how long a node is given at first, before the next is asked. The default is 2 s.
	AttemptTimeout time.Duration
	// Zone is the caller's own, whose nodes are then preferred.
	Zone string
	// TLS has the cluster's ca.pem in its RootCAs.
	TLS *tls.Config
}

// Ptr gives a value for an optional field, as in Search{Account: Ptr("1001")}.
func Ptr[T any](value T) *T { return &value }

// Client is a handle to a cluster. Share one among all goroutines.
type Client struct {
	nodes                   *nodes
	gatherers               [lanes]gatherer
	timeout, attemptTimeout time.Duration
}

// New takes the nodes' URLs, each like https://127.0.0.1:7101. It connects directly, whatever proxy the environment names.
func New(urls []string, token string, options Options) (*Client, error) {
	token = strings.TrimSpace(token)
	if strings.ContainsFunc(token, unicode.IsControl) {
		return nil, errors.New("the token has a line break or a control character in it")
	}
	if len(urls) == 0 || slices.ContainsFunc(urls, func(it string) bool { return !isNodeURL(strings.TrimSpace(it)) }) {
		return nil, errors.New("give a list of one or more nodes, each like https://127.0.0.1:7101")
	}
	header := http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {"application/json"}, "User-Agent": {"pennyrail"}, "Prefer": {"routing"}}
	c := &Client{
		nodes:          &nodes{zone: strings.TrimSpace(options.Zone), header: header, leaders: leaders{}},
		timeout:        cmp.Or(options.Timeout, 10*time.Second),
		attemptTimeout: min(cmp.Or(options.AttemptTimeout, 2*time.Second), maxAttempt),
	}
	for lane := range c.gatherers {
		c.gatherers[lane].filling = map[bool]*batch{}
	}
	for _, it := range urls {
		n := &node{url: strings.TrimRight(strings.TrimSpace(it), "/"), quickest: never}
		for lane := range lanes {
			n.connections[lane], n.gates[lane].limit = newConnections(options.TLS), maxRequests[lane]
		}
		n.trust, n.giveUp = context.WithCancel(context.Background())
		c.nodes.order = append(c.nodes.order, n)
	}
	return c, nil
}

// Close closes the connections that no call is using.
func (c *Client) Close() {
	c.nodes.Lock()
	defer c.nodes.Unlock()
	for _, n := range c.nodes.order {
		n.closeIdle()
	}
}

// send makes one call, with this body unless that is nil.
func (c *Client) send(ctx context.Context, asked call, body any) (answer, error) {
	if asked.key = strings.TrimSpace(asked.key); strings.ContainsFunc(asked.key, isUnprintable) {
		return answer{}, invalid("the key has a character that is not printable ASCII")
	}
	if body != nil {
		var err error
		if asked.body, err = json.Marshal(body); err != nil {
			return answer{}, invalid(err.Error())
		}
		// The library writes this escape only in place of a byte that it has dropped.
		if bytes.Contains(bytes.ReplaceAll(asked.body, []byte(`\\`), nil), []byte(`\ufffd`)) {
			return answer{}, invalid("a string is not valid UTF-8")
		}
	}
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	if asked.account == "" || !isBatched(asked.path) {
		return c.sendAlone(ctx, &asked, false)
	}
	transfer, isTransfer := body.(NewTransfer)
	return c.gather(ctx, &asked, isTransfer && (transfer.Wait == nil || *transfer.Wait != WaitCommitted))
}

func isUnprintable(it rune) bool { return it < ' ' || it > '~' }

func path(segments ...string) string {
	for place, segment := range segments {
		segments[place] = url.PathEscape(segment)
	}
	return "/v1/" + strings.Join(segments, "/")
}

// find reads, and gives nil for the code that says that there is no such thing.
func find[T any](ctx context.Context, c *Client, asked call, missing Code) (*T, error) {
	asked.method = http.MethodGet
	value, err := decode[T](c.send(ctx, asked, nil))
	if refused := refusal(err); refused != nil && refused.Code == missing {
		return nil, nil
	}
	return value, err
}

// change makes a call that has no outcome on record. A retry's refusal stands only if every attempt must get it.
func (c *Client) change(ctx context.Context, asked call, body any, lasting ...Code) (answer, error) {
	got, err := c.send(ctx, asked, body)
	if refused := refusal(err); refused != nil && refused.isRetry && !refused.isLasting() && !slices.Contains(lasting, refused.Code) {
		return got, refused.unanswered()
	}
	return got, err
}

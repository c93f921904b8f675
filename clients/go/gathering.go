package pennyrail

// A busy caller's calls about money travel in batches. No call waits for another's answer, but only for the next request of its
// lane to leave. Each gets the outcome of its own place as soon as that arrives, judged as its answer alone would be.

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"sync"
	"time"
)

const (
	batchPath = "/v1/batch"
	// Requests leave this far apart for each that is on its way. So the slower the answers, the fuller the batches.
	spacing = 250 * time.Microsecond
	// A node takes 1,000 requests and 256,000 bytes in a batch, and 16 KiB in one request.
	maxCalls     = 1_000
	maxBytes     = 250_000
	maxCallBytes = 16_000
)

var isBatched = regexp.MustCompile(`^/v1/(?:transfers|holds|accounts/` + plainAccount + `(?:/(?:holds|transfers)/[0-9a-fA-F-]{36})?)$`).MatchString

// gatherer has the calls of one lane.
type gatherer struct {
	sync.Mutex
	// The batches that have yet to leave, by whether their calls wait for credits. A proxy may hold a whole answer back.
	filling  map[bool]*batch
	requests int
	lastLeft time.Time
}

type batch struct {
	// Those that have no outcome.
	open  []*item
	bytes int
}

type item struct {
	ctx    context.Context
	asked  *call
	json   []byte
	ending chan ending
}

type ending struct {
	answer
	err error
	// The caller must send it by itself.
	isAlone, isRetry bool
}

func (c *Client) gather(ctx context.Context, asked *call, settles bool) (answer, error) {
	g, end := &c.gatherers[asked.lane], ending{isAlone: true}
	if own := c.join(ctx, g, asked, settles); own != nil {
		select {
		case end = <-own.ending:
		case <-ctx.Done():
			return answer{}, fmt.Errorf("%w (%w) to its batch", ErrNoAnswer, ctx.Err())
		}
		if !end.isAlone {
			return end.answer, end.err
		}
		g.count(1)
	}
	defer g.count(-1)
	return c.sendAlone(ctx, asked, end.isRetry)
}

func (g *gatherer) count(requests int) {
	g.Lock()
	defer g.Unlock()
	g.requests += requests
	if requests > 0 {
		g.lastLeft = time.Now()
	}
}

// join gives nil if the call should leave at once, and has then counted it.
func (c *Client) join(ctx context.Context, g *gatherer, asked *call, settles bool) *item {
	text, _ := json.Marshal(struct {
		Method string          `json:"method"`
		Path   string          `json:"path"`
		Key    string          `json:"key,omitzero"`
		Body   json.RawMessage `json:"body,omitzero"`
	}{asked.method, asked.path, asked.key, asked.body})
	g.Lock()
	defer g.Unlock()
	b, wait := g.filling[settles], time.Until(g.lastLeft.Add(time.Duration(g.requests)*spacing))
	if b == nil && wait <= 0 || len(text) > maxCallBytes {
		g.requests, g.lastLeft = g.requests+1, time.Now()
		return nil
	}
	if b == nil || len(b.open) == maxCalls || b.bytes+len(text) > maxBytes {
		b = &batch{}
		g.filling[settles] = b
		time.AfterFunc(wait, func() { c.dispatch(g, b, settles) })
	}
	own := &item{ctx, asked, text, make(chan ending, 1)}
	b.open, b.bytes = append(b.open, own), b.bytes+len(text)
	return own
}

func (c *Client) dispatch(g *gatherer, b *batch, settles bool) {
	g.Lock()
	if g.filling[settles] == b {
		delete(g.filling, settles)
	}
	g.Unlock()
	end := ending{isAlone: true}
	// One call by itself can go to its leader.
	if len(b.open) > 1 {
		g.count(1)
		defer g.count(-1)
		ctx, cancel := context.WithTimeout(context.Background(), c.timeout)
		defer cancel()
		all := &attempts{chosen: c.nodes.forBatch()}
		all.ask = func(n *node, timeout time.Duration) (answer, error) {
			before := len(b.open)
			err := b.attempt(ctx, c.nodes, n, timeout, all.isRetry)
			if err != nil && len(b.open) == before {
				c.nodes.with(func(n *node) { n.batchesRestUntil = time.Now().Add(restTime) }, n)
			}
			return answer{}, err
		}
		_, err := c.retry(ctx, all)
		refused := refusal(err)
		end = ending{err: err, isAlone: refused != nil && refused.Code != CodeUnauthorized, isRetry: all.isRetry}
	}
	for _, own := range b.open {
		own.ending <- end
	}
}

// attempt succeeds once every call has an outcome.
func (b *batch) attempt(ctx context.Context, ns *nodes, n *node, timeout time.Duration, isRetry bool) error {
	b.open = slices.DeleteFunc(b.open, func(own *item) bool { return own.ctx.Err() != nil })
	if len(b.open) == 0 {
		return nil
	}
	var texts [][]byte
	for _, own := range b.open {
		texts = append(texts, own.json)
	}
	body := fmt.Appendf(nil, `{"requests":[%s]}`, bytes.Join(texts, []byte(",")))
	asked := &call{method: http.MethodPost, path: batchPath, body: body, lane: b.open[0].asked.lane}
	var excuse error = &failure{reason: "an answer that lacks the call"}
	err := ns.exchange(ctx, n, asked, timeout, func(response *http.Response) error {
		if response.StatusCode >= 300 {
			got, err := readReply(response)
			_, excuse = got.judge(asked)
			return err
		}
		for lines, isOver := bufio.NewReader(response.Body), false; !isOver; {
			// A line that has broken off is not used.
			text, err := lines.ReadBytes('\n')
			if isOver = err == io.EOF; err != nil && !isOver {
				return err
			}
			var line struct{ Outcomes []placed }
			if len(text) > 0 && json.Unmarshal(text, &line) != nil {
				return errors.New("a success that is not the ledger's")
			}
			for _, outcome := range line.Outcomes {
				if failed := b.take(outcome, isRetry); failed != nil {
					excuse = failed
				}
			}
		}
		return nil
	})
	// An answer may break off after its last outcome.
	if b.open = slices.DeleteFunc(b.open, func(own *item) bool { return own == nil }); len(b.open) == 0 {
		return nil
	}
	if err != nil {
		return err
	}
	return excuse
}

type placed struct {
	Place *int
	reply
}

// take ends the call at the outcome's place, and leaves nil there, unless it must be asked again.
func (b *batch) take(outcome placed, isRetry bool) *failure {
	if outcome.Place == nil || *outcome.Place < 0 || *outcome.Place >= len(b.open) || b.open[*outcome.Place] == nil {
		return nil
	}
	// Only its key shows that a rejection is this call's.
	if outcome.Key == nil && outcome.Status == http.StatusUnprocessableEntity {
		outcome.Key = new(string)
	}
	// An outcome has no headers. This is what a node's own Retry-After asks for.
	outcome.retryAfter = time.Second
	own := b.open[*outcome.Place]
	got, err := outcome.judge(own.asked)
	if failed, hasFailed := err.(*failure); hasFailed {
		return failed
	}
	end := ending{answer: got, err: err}
	if refused := refusal(err); refused != nil {
		// Another node may know the token, and a path that no batch takes has an answer of its own.
		refused.isRetry = isRetry
		end.isAlone = refused.Code == CodeUnauthorized || refused.Code == CodeNotFound
		end.isRetry = isRetry || refused.Code == CodeUnauthorized
	}
	own.ending <- end
	b.open[*outcome.Place] = nil
	return nil
}

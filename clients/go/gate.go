package pennyrail

import (
	"container/list"
	"context"
	"math"
	"strings"
	"sync"
	"time"
)

const (
	minRequests = 2
	// The usual demand is a mean over about this long.
	demandSpan = time.Second
	// A request that has waited this long gets a connection anyway.
	maxWait  = 200 * time.Millisecond
	gateTick = 10 * time.Millisecond
)

// Stuck reads leave the payments some of the 1,000 connections that a token has at a node by default.
var maxRequests = [lanes]int{others: 256, transfers: 1024, history: 512, greetings: 1}

// A full gate still lets in a few requests for each part of the keys, since those that fill it may all wait for one shard.
const (
	partBits        = 5
	requestsPerPart = 2
	// The part of the requests that name no plain account, and that of the batches. A batch may be for any shard, and their spacing bounds them.
	keyless = 1 << partBits
	batches = keyless + 1
	parts   = batches + 1
)

func partOf(asked *call) int {
	account := asked.account
	if rest, isUnderAccount := strings.CutPrefix(asked.path, "/v1/accounts/"); isUnderAccount {
		account, _, _ = strings.Cut(rest, "/")
	}
	switch {
	case asked.path == batchPath && asked.lane != greetings:
		return batches
	case isPlainAccount(account):
		return int(keyOf(account) >> (64 - partBits))
	}
	return keyless
}

// gate limits one kind of request to one node, and so its connections, to twice the usual demand.
// A short stall then brings few handshakes, and calls that are stuck hold the others up only briefly.
type gate struct {
	limit     int
	mutex     sync.Mutex
	open      int
	waiting   int
	parts     [parts]part
	usual     float64
	updated   time.Time
	isTicking bool
}

type part struct {
	open    int
	waiting list.List
}

type waiter struct {
	admitted chan struct{}
	since    time.Time
}

func (g *gate) hasOne() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.open == 1
}

// enter waits for a place. If it gives no error, leave must follow.
func (g *gate) enter(ctx context.Context, part int) error {
	admitted, waiting := make(chan struct{}), &g.parts[part].waiting
	var place *list.Element
	g.change(func() { place, g.waiting = waiting.PushBack(waiter{admitted, time.Now()}), g.waiting+1 })
	select {
	case <-admitted:
		return nil
	case <-ctx.Done():
	}
	g.change(func() {
		select {
		case <-admitted:
			g.count(part, -1)
		default:
			waiting.Remove(place)
			g.waiting--
		}
	})
	return context.Cause(ctx)
}

func (g *gate) leave(part int) { g.change(func() { g.count(part, -1) }) }

func (g *gate) count(part, requests int) {
	g.open += requests
	g.parts[part].open += requests
}

// next gives the oldest waiter that the limit does not hold back, with its part.
func (g *gate) next() (oldest waiter, from int, isThere bool) {
	for place := range g.parts {
		first := g.parts[place].waiting.Front()
		if first == nil || g.open >= g.limit && place != batches && g.parts[place].open >= min(requestsPerPart, g.limit) {
			continue
		}
		if it := first.Value.(waiter); !isThere || it.since.Before(oldest.since) {
			oldest, from, isThere = it, place, true
		}
	}
	return oldest, from, isThere
}

func (g *gate) change(apply func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now, demand := time.Now(), float64(g.open+min(g.open, g.waiting))
	g.usual = demand + (g.usual-demand)*math.Exp(-now.Sub(g.updated).Seconds()/demandSpan.Seconds())
	g.updated = now
	apply()
	for g.waiting > 0 {
		oldest, part, isThere := g.next()
		if !isThere || g.open >= max(minRequests, int(2*g.usual)) && now.Sub(oldest.since) < maxWait {
			break
		}
		g.count(part, 1)
		g.waiting--
		g.parts[part].waiting.Remove(g.parts[part].waiting.Front())
		close(oldest.admitted)
	}
	if g.waiting > 0 && !g.isTicking {
		g.isTicking = true
		time.AfterFunc(gateTick, func() { g.change(func() { g.isTicking = false }) })
	}
}

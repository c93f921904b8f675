package pennyrail

import (
	"container/list"
	"context"
	"math"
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

// gate limits one kind of request to one node, and so its connections, to twice the usual demand.
// A short stall then brings few handshakes, and calls that are stuck hold the others up only briefly.
type gate struct {
	limit     int
	mutex     sync.Mutex
	open      int
	waiting   list.List
	usual     float64
	updated   time.Time
	isTicking bool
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
func (g *gate) enter(ctx context.Context) error {
	admitted := make(chan struct{})
	var place *list.Element
	g.change(func() { place = g.waiting.PushBack(waiter{admitted, time.Now()}) })
	select {
	case <-admitted:
		return nil
	case <-ctx.Done():
	}
	g.change(func() {
		select {
		case <-admitted:
			g.open--
		default:
			g.waiting.Remove(place)
		}
	})
	return context.Cause(ctx)
}

func (g *gate) leave() { g.change(func() { g.open-- }) }

func (g *gate) change(apply func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now, demand := time.Now(), float64(g.open+min(g.open, g.waiting.Len()))
	g.usual = demand + (g.usual-demand)*math.Exp(-now.Sub(g.updated).Seconds()/demandSpan.Seconds())
	g.updated = now
	apply()
	for g.waiting.Len() > 0 && g.open < g.limit {
		oldest := g.waiting.Front().Value.(waiter)
		if g.open >= max(minRequests, int(2*g.usual)) && now.Sub(oldest.since) < maxWait {
			break
		}
		g.open++
		g.waiting.Remove(g.waiting.Front())
		close(oldest.admitted)
	}
	if g.waiting.Len() > 0 && !g.isTicking {
		g.isTicking = true
		time.AfterFunc(gateTick, func() { g.change(func() { g.isTicking = false }) })
	}
}

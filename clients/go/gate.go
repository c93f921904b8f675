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
	maxRequests = 1024
	// The usual demand is a mean over about this long.
	demandSpan = time.Second
	gateTick   = 10 * time.Millisecond
)

// gate limits one kind of request to one node, and so its connections, to twice the usual demand.
// A short stall then brings few handshakes, and calls that are stuck soon make room for the others.
type gate struct {
	mutex     sync.Mutex
	open      int
	waiting   list.List
	usual     float64
	updated   time.Time
	isTicking bool
}

// enter waits for a place. If it gives no error, leave must follow.
func (g *gate) enter(ctx context.Context) error {
	admitted := make(chan struct{})
	var place *list.Element
	g.change(func() { place = g.waiting.PushBack(admitted) })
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
	now, demand := time.Now(), float64(g.open+g.waiting.Len())
	g.usual = demand + (g.usual-demand)*math.Exp(-now.Sub(g.updated).Seconds()/demandSpan.Seconds())
	g.updated = now
	apply()
	for g.waiting.Len() > 0 && g.open < min(max(minRequests, int(2*g.usual)), maxRequests) {
		g.open++
		close(g.waiting.Remove(g.waiting.Front()).(chan struct{}))
	}
	if g.waiting.Len() > 0 && !g.isTicking {
		g.isTicking = true
		time.AfterFunc(gateTick, func() { g.change(func() { g.isTicking = false }) })
	}
}

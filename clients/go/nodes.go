package pennyrail

// Only the given URLs are used. Each says in its answers which node it is, so a load balancer costs only a relayed call.
// A node is preferred only if it has lately answered, so that no call waits to learn that it is silent, or for its handshake.

import (
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	// A node that has failed is not tried again for this long, unless it serves.
	restTime = 10 * time.Second
	// A node that has answered within this time has a connection open.
	warmTime = 20 * time.Second
	// A better node is looked for at most this often.
	searchInterval = 100 * time.Millisecond
	// Batches take turns among at most so many nodes.
	maxSpread = 8
)

// node's fields below gates belong to the mutex of its [nodes].
type node struct {
	url         string
	connections [lanes]*http.Transport
	gates       [lanes]gate

	// As it has said. Both are empty until it has.
	id, zone string
	// When it last said anything, and last gave a success.
	heard, served time.Time
	restsUntil    time.Time
	// It gets no batch until then, since it may answer a greeting and still reach no shard.
	batchesRestUntil time.Time
	// The least time that an answer of its has taken.
	quickest    time.Duration
	isGreeted   bool
	isDoubted   bool
	givesPulses bool
	// It ends when the node is given up, and its callers' waits with it.
	trust  context.Context
	giveUp context.CancelFunc
}

func (n *node) closeIdle() {
	for _, connections := range n.connections {
		connections.CloseIdleConnections()
	}
}

// isResting says whether it has failed lately, and not served since.
func (n *node) isResting() bool {
	return time.Now().Before(n.restsUntil) && n.served.Before(n.restsUntil.Add(-restTime))
}

func (n *node) isWarm() bool { return time.Since(n.heard) < warmTime && n.id != "" && !n.isResting() }

type nodes struct {
	sync.Mutex
	zone   string
	header http.Header
	// The node that last answered, and then the others. It keeps its place when a call times out, since the call may be what is slow.
	order      []*node
	leaders    leaders
	nextSearch time.Time
	// No node is given up until then.
	calmUntil time.Time
	// A call with no time for two nodes has run out of it since the last answer. Half of the calls then ask the first node last.
	suspectsFirst bool
}

func (ns *nodes) isNear(n *node) bool { return ns.zone == "" || n.id == "" || n.zone == ns.zone }

func (ns *nodes) those(passes func(*node) bool) []*node {
	return slices.DeleteFunc(slices.Clone(ns.order), func(n *node) bool { return !passes(n) })
}

func (ns *nodes) others(n *node) []*node {
	return ns.those(func(other *node) bool { return other != n })
}

// next gives the node to ask after those that a round has asked, or nil.
func (ns *nodes) next(chosen *node, passesFirst bool, asked []*node) *node {
	ns.Lock()
	defer ns.Unlock()
	if len(asked) == 0 && chosen != nil && !chosen.isResting() {
		return chosen
	}
	for place := range ns.order {
		if passesFirst {
			place = (place + 1) % len(ns.order)
		}
		if !slices.Contains(asked, ns.order[place]) {
			return ns.order[place]
		}
	}
	return nil
}

func (ns *nodes) leader(account string) *node {
	ns.Lock()
	defer ns.Unlock()
	prefix, isKnown := ns.leaders.prefixOf(account)
	return anyOf(ns.those(func(n *node) bool { return isKnown && n.id == ns.leaders[prefix] && n.isWarm() }))
}

func (ns *nodes) forgetLeader(account string) {
	ns.Lock()
	defer ns.Unlock()
	if prefix, isKnown := ns.leaders.prefixOf(account); isKnown {
		delete(ns.leaders, prefix)
	}
}

// forBatch gives a node of the caller's zone, if it knows one, and looks for more.
func (ns *nodes) forBatch() *node {
	ns.Lock()
	defer ns.Unlock()
	warm := ns.those(func(n *node) bool { return n.isWarm() && ns.isNear(n) && time.Now().After(n.batchesRestUntil) })
	if len(warm) < maxSpread {
		ns.lookFor(ns.isNear)
	}
	return anyOf(warm)
}

func (ns *nodes) promote(n *node) {
	ns.order, ns.suspectsFirst, n.restsUntil = append([]*node{n}, ns.others(n)...), false, time.Time{}
	if !ns.isNear(n) {
		ns.lookFor(ns.isNear)
	}
}

func (ns *nodes) demote(n *node) {
	n.restsUntil = time.Now().Add(restTime)
	if n != ns.order[0] {
		ns.order = append(ns.others(n), n)
	}
}

func (ns *nodes) with(change func(*node), n *node) {
	ns.Lock()
	defer ns.Unlock()
	change(n)
}

func (ns *nodes) hear(n *node, response *http.Response, took time.Duration) {
	ns.Lock()
	defer ns.Unlock()
	n.heard, n.quickest = time.Now(), min(n.quickest, took)
	n.givesPulses = response.Header.Get("Connection") == pulse
	if id, zone, isNode := strings.Cut(response.Header.Get("Pennyrail-Node"), ";"); isNode {
		n.id, n.zone = id, zone
		if response.StatusCode < 300 {
			n.served = n.heard
		}
	}
	if id, prefix, isRelayed := strings.Cut(response.Header.Get("Pennyrail-Leader"), ";"); isRelayed {
		ns.leaders.learn(prefix, id)
		ns.lookFor(func(other *node) bool { return other.id == id || other.id == "" })
	}
}

// lookFor greets one of these nodes that has no connection open.
func (ns *nodes) lookFor(isCandidate func(*node) bool) {
	if time.Now().After(ns.nextSearch) {
		ns.nextSearch = time.Now().Add(searchInterval)
		isUseful := func(n *node) bool {
			return isCandidate(n) && !n.isResting() && (!n.isWarm() || !ns.isNear(ns.order[0]))
		}
		if n := anyOf(ns.those(isUseful)); n != nil {
			ns.greet(n)
		}
	}
}

func anyOf(some []*node) *node {
	if len(some) == 0 {
		return nil
	}
	return some[rand.IntN(len(some))]
}

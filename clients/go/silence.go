package pennyrail

// A node is given up only if another has just served, and it has itself said nothing since, though it owes a sign of life.
// That is the pulse that it gives once for a slow request, or else its answer to a greeting, which is an empty batch. Neither
// needs a shard. So waiting for a dead shard, or through a stall of all nodes, repeats no call.

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"
)

const (
	// A node may be quiet for this long before it is doubted, and then again before it is given up.
	minPatience     = 60 * time.Millisecond
	greetingTimeout = 2 * time.Second
	// So many other nodes are asked whether they serve.
	witnesses = 2
	// A wait looks at the nodes so many times.
	steps = 8
	// With this option a node gives pulses, unless a proxy is in between. A longer request may still be on its way.
	pulse         = "pennyrail-pulse"
	maxQuickBytes = 10_000
	// The longest for which a slow greeting puts doubts off.
	maxCalm = time.Second
)

var greeting = &call{method: http.MethodPost, path: batchPath, body: []byte(`{"requests":[]}`), lane: greetings, isPatient: true}

// For a distant node it is twice its quickest answer, or until it has given one, that of any node.
func (ns *nodes) patience(n *node) time.Duration {
	ns.Lock()
	defer ns.Unlock()
	if n.quickest == never {
		n = slices.MinFunc(ns.order, func(one, other *node) int { return cmp.Compare(one.quickest, other.quickest) })
	}
	if n.quickest == never {
		return minPatience
	}
	return max(minPatience, 2*n.quickest)
}

// greet is called under the mutex, and does not wait.
func (ns *nodes) greet(n *node) {
	if n.isGreeted {
		return
	}
	n.isGreeted = true
	go func() {
		began, patience := time.Now(), ns.patience(n)
		ns.exchange(context.Background(), n, greeting, greetingTimeout, discard)
		ns.Lock()
		defer ns.Unlock()
		n.isGreeted = false
		// A slow success shows a stall that is not one node's. The backlog may last as long again.
		if took := time.Since(began); took > patience && n.served.After(began) {
			ns.calmUntil = time.Now().Add(min(took, maxCalm))
		}
		if n.served.Before(began) {
			n.restsUntil = time.Now().Add(restTime)
		} else if ns.isNear(n) && !ns.isNear(ns.order[0]) {
			ns.promote(n)
		}
	}()
}

// watch lasts as long as one request. The longer the node goes on answering others, the more seldom it is doubted.
func (ns *nodes) watch(request context.Context, n *node, since time.Time, hasArrived func() bool) {
	for pause := ns.patience(n); request.Err() == nil; pause *= 2 {
		ns.callTheRoll(n, since, hasArrived)
		since = time.Now()
		sleep(request, pause)
	}
}

func (ns *nodes) callTheRoll(n *node, since time.Time, hasArrived func() bool) {
	ns.Lock()
	if n.isDoubted || n.heard.After(since) || time.Now().Before(ns.calmUntil) {
		ns.Unlock()
		return
	}
	n.isDoubted = true
	began, others := time.Now(), ns.others(n)
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	slices.SortStableFunc(others, func(one, other *node) int { return cmp.Compare(one.cost(n), other.cost(n)) })
	others = others[:min(witnesses, len(others))]
	for _, other := range others {
		ns.greet(other)
	}
	ns.Unlock()

	// A witness may be further away than the node in doubt.
	patience := ns.patience(n)
	forWitness := patience
	for _, other := range others {
		forWitness = max(forWitness, ns.patience(other))
	}

	var witness *node
	isCleared := func() bool { return n.heard.After(began) || ns.calmUntil.After(began) }
	ns.await(forWitness, func() bool {
		witness = anyOf(ns.those(func(other *node) bool { return other != n && other.served.After(began) }))
		return witness != nil || isCleared()
	})
	ns.Lock()
	if witness != nil && !isCleared() && !(n.givesPulses && hasArrived()) {
		ns.greet(n)
	}
	ns.Unlock()
	ns.await(patience, isCleared)

	ns.Lock()
	defer ns.Unlock()
	n.isDoubted = false
	if witness != nil && !isCleared() {
		ns.promote(witness)
		ns.demote(n)
		n.giveUp()
		n.trust, n.giveUp = context.WithCancel(context.Background())
	}
}

// cost ranks the witnesses against a doubted node, whose whole zone may be gone.
func (n *node) cost(doubted *node) int {
	cost := 0
	for _, isAgainst := range []bool{n.isGreeted, n.isResting(), n.zone != "" && n.zone == doubted.zone, !n.isWarm()} {
		if cost *= 2; isAgainst {
			cost++
		}
	}
	return cost
}

// await asks under the mutex, for as long as this patience lasts.
func (ns *nodes) await(patience time.Duration, isOver func() bool) {
	for range steps {
		time.Sleep(patience / steps)
		ns.Lock()
		over := isOver()
		ns.Unlock()
		if over {
			return
		}
	}
}

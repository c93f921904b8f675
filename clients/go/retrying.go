package pennyrail

// Every attempt has the same key and the same contents. A refusal says whether an earlier one may have reached a node.

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"
)

// The bounds of the exponential backoff between rounds over the nodes.
const (
	minBackoff = 50 * time.Millisecond
	maxBackoff = 2 * time.Second
)

// No attempt is given longer, so that no sum or double of its time overflows.
const maxAttempt = 24 * time.Hour

// A node says this of a connection that it refuses, under the same code as for a token's rate.
const tooManyConnections = "as many connections"

type attempts struct {
	// Gives a success, a [*Refused] or a [*failure].
	ask func(n *node, timeout time.Duration) (answer, error)
	// A node that is asked first, and whose answer does not draw other calls to it.
	chosen   *node
	nodeWait time.Duration
	// Whether an attempt may have taken effect, or may yet.
	isRetry bool
}

func (c *Client) sendAlone(ctx context.Context, asked *call, isRetry bool) (answer, error) {
	leader := c.nodes.leader(asked.account)
	ask := func(n *node, timeout time.Duration) (success answer, err error) {
		var got reply
		err = c.nodes.exchange(ctx, n, asked, timeout, func(response *http.Response) (err error) {
			got, err = readReply(response)
			return err
		})
		if err == nil {
			success, err = got.judge(asked)
		}
		if _, hasFailed := err.(*failure); hasFailed && n == leader {
			c.nodes.forgetLeader(asked.account)
		}
		return success, err
	}
	return c.retry(ctx, &attempts{ask: ask, chosen: leader, nodeWait: asked.nodeWait, isRetry: isRetry})
}

// retry asks one node after another, until one answers or the context ends.
func (c *Client) retry(ctx context.Context, all *attempts) (answer, error) {
	ns, timeout, backoff := c.nodes, c.attemptTimeout+min(all.nodeWait, maxAttempt), minBackoff
	deadline, _ := ctx.Deadline()
	isBrief := time.Until(deadline) < 2*timeout
	ns.Lock()
	passesFirst := ns.suspectsFirst && rand.IntN(2) == 0
	ns.Unlock()
	// What a node itself gave as a reason for waiting says more than a later silence.
	reason, excuse := "no node was asked", ""
	for ctx.Err() == nil {
		var asked []*node
		var unauthorized *Refused
		var retryAfter time.Duration
		isUnsure := false
		for n := ns.next(all.chosen, passesFirst, nil); n != nil && ctx.Err() == nil; n = ns.next(all.chosen, passesFirst, asked) {
			asked = append(asked, n)
			got, err := all.ask(n, timeout)
			refused := refusal(err)
			if refused != nil {
				refused.isRetry = all.isRetry
			}
			if failed, hasFailed := err.(*failure); hasFailed {
				reason, retryAfter = n.url+": "+failed.reason, max(retryAfter, failed.retryAfter)
				isUnsure = isUnsure || !failed.wasNotSent
				all.isRetry = all.isRetry || isUnsure
				if strings.Contains(failed.reason, tooManyConnections) {
					// They may be this client's own, and idle in another lane.
					n.closeIdle()
				}
				if failed.isFromNode {
					excuse = "; a node had said: " + failed.reason
				} else if ctx.Err() != context.Canceled {
					ns.with(ns.demote, n)
				}
			} else if refused != nil && refused.Code == CodeUnauthorized {
				// A node that is cut off may not have heard of a new token.
				unauthorized, reason = refused, n.url+": "+refused.Error()
			} else {
				if n != all.chosen {
					ns.with(ns.promote, n)
				}
				return got, err
			}
		}
		if unauthorized != nil && !isUnsure && ctx.Err() == nil {
			return answer{}, unauthorized
		}
		sleep(ctx, retryAfter+rand.N(backoff))
		// If every node was too slow, the request itself may need longer.
		backoff, timeout = min(2*backoff, maxBackoff), min(2*timeout, c.timeout, maxAttempt)
	}
	ns.Lock()
	ns.suspectsFirst = ns.suspectsFirst || isBrief
	ns.Unlock()
	return answer{}, fmt.Errorf("%w (%w); %s%s", ErrNoAnswer, ctx.Err(), reason, excuse)
}

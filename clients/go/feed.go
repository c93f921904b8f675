package pennyrail

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"time"
)

// Each request of a follower waits this long for an event.
const followerWait = 2 * time.Second

// Feed says which part of the change feed to read.
type Feed struct {
	// Prefix has the bits that the accounts' keys start with.
	Prefix string
	// Cursor is that of an earlier page for this prefix, or "now". The default is the ledger's beginning.
	Cursor string
	// Limit is the most events on a page. The default is 1,000.
	Limit int
	// A rehearsal of a restore answers only if Rehearsal is true, and a live ledger only if it is not.
	Rehearsal bool
}

// Changes reads one page. With no event to give it waits so long for one, or half of the client's timeout if that is less.
// Pass over an event whose type you do not know.
func (c *Client) Changes(ctx context.Context, feed Feed, wait time.Duration) (*Changes, error) {
	wait = min(wait, c.timeout/2)
	asked := query("prefix", feed.Prefix, "cursor", feed.Cursor, "limit", count(cmp.Or(feed.Limit, 1000)), "wait_ms", count(int(wait.Milliseconds())))
	if feed.Rehearsal {
		asked += "&rehearsal=true"
	}
	form := []string{"events", "cursor", "caught_up"}
	return find[Changes](ctx, c, call{path: "/v1/changes?" + asked, form: form, lane: history, isPatient: wait > 0, nodeWait: wait}, "")
}

// Follow gives every page from there on, through any outage, until a refusal or the context's end. After 2 s with no event, a page is empty.
func (c *Client) Follow(ctx context.Context, from Feed) iter.Seq2[*Changes, error] {
	return func(yield func(*Changes, error) bool) {
		for feed := from; ; {
			wait := followerWait
			// A retry from "now" starts later than the first attempt did, so that one must not wait.
			if feed.Cursor == "now" {
				wait = 0
			}
			page, err := c.Changes(ctx, feed, wait)
			if errors.Is(err, ErrNoAnswer) && ctx.Err() == nil {
				continue
			}
			if !yield(page, err) || err != nil {
				return
			}
			feed.Cursor = page.Cursor
		}
	}
}

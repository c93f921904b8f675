package pennyrail

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"iter"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
)

// A call that goes through many shards or files is given this much longer, which outlasts a node's own wait for one shard.
const surveyWait = 4 * time.Second

// A node says this of a page whose work goes on at its shard. Such a page is given so many timeouts.
const (
	stillSearching = "the archive is still being searched"
	maxSearches    = 30
)

// Span narrows a statement or a search. A zero time sets no bound.
type Span struct {
	// Since is inclusive, and Until exclusive.
	Since, Until time.Time
}

// Listing narrows a list of accounts. A nil filter is none, and an empty one is refused, so that no unset variable lists everybody.
type Listing struct {
	Currency *string
	// Label is a name and a value, as in Ptr("city=Oslo").
	Label *string
	// Prefix has the bits that the accounts' keys start with.
	Prefix string
	// PageSize is how many accounts one request asks for, up to 4,000.
	PageSize int
}

// Search needs one of Key, Reference and Rejected.
type Search struct {
	Key, Reference string
	// Rejected is a payer, whose rejections are wanted.
	Rejected string
	// Account keeps only what that account asked for, or was paid. Nil is everybody, and an empty one is refused.
	Account *string
	Span
}

// Entries gives an account's entries, newest first. It reads pages as needed, by default of 100. An error comes last.
func (c *Client) Entries(ctx context.Context, account string, span Span, pageSize int) iter.Seq2[Entry, error] {
	asked := query("limit", count(cmp.Or(pageSize, 100)), "since", date(span.Since), "until", date(span.Until))
	return pages[Entry](ctx, c, path("accounts", account, "entries"), "entries", asked)
}

// Accounts gives the accounts that the token may read, in the order of their keys.
func (c *Client) Accounts(ctx context.Context, only Listing) iter.Seq2[ListedAccount, error] {
	asked := query("limit", count(cmp.Or(only.PageSize, 1000)), "prefix", only.Prefix) + only.filters()
	return pages[ListedAccount](ctx, c, "/v1/accounts", "accounts", asked)
}

// Balances gives the balance at a past time of each of those accounts that had an entry by then.
func (c *Client) Balances(ctx context.Context, at time.Time, only Listing) iter.Seq2[PastBalance, error] {
	asked := query("at", date(at), "limit", count(only.PageSize), "prefix", only.Prefix) + only.filters()
	return pages[PastBalance](ctx, c, "/v1/balances", "balances", asked)
}

// FindTransfers gives the matching transfers, newest first. It ends with [*Incomplete] if some history could not be searched.
func (c *Client) FindTransfers(ctx context.Context, by Search) iter.Seq2[FoundTransfer, error] {
	asked := query("key", by.Key, "reference", by.Reference, "rejected", by.Rejected, "since", date(by.Since), "until", date(by.Until))
	return pages[FoundTransfer](ctx, c, "/v1/transfers/search", "transfers", asked+filter("account", by.Account))
}

// BalanceAt gives the balance after the account's newest entry before a past time, or nil if there is no such account.
func (c *Client) BalanceAt(ctx context.Context, id string, at time.Time) (*PastBalance, error) {
	asked := call{path: path("accounts", id, "balance") + "?" + query("at", date(at)), form: []string{"account", "balance", "sequence"}, lane: history}
	return find[PastBalance](ctx, c, asked, CodeAccountNotFound)
}

// Holds gives the account's open holds, oldest first.
func (c *Client) Holds(ctx context.Context, account string) ([]Hold, error) {
	open, err := find[OpenHolds](ctx, c, call{path: path("accounts", account, "holds"), form: []string{"holds"}}, "")
	if err != nil {
		return nil, err
	}
	return open.Holds, nil
}

var labelsForm = []string{"labels", "version"}

// Labels gives an account's labels with their version, or nil if there is no such account.
func (c *Client) Labels(ctx context.Context, id string) (*AccountLabels, error) {
	return find[AccountLabels](ctx, c, call{path: path("accounts", id, "labels"), form: labelsForm}, CodeAccountNotFound)
}

// SetLabels replaces all of an account's labels, if they have this version. After [CodeVersionMismatch] this call changes nothing.
func (c *Client) SetLabels(ctx context.Context, id string, labels map[string]string, version int64) (*AccountLabels, error) {
	if labels == nil {
		labels = map[string]string{}
	}
	asked := call{method: http.MethodPut, path: path("accounts", id, "labels"), form: labelsForm, key: NewKey()}
	return decode[AccountLabels](c.change(ctx, asked, LabelsChange{Labels: labels, Version: version}))
}

// Audit gives each currency's totals at one moment, with how much of it customers hold.
func (c *Client) Audit(ctx context.Context) (*Audit, error) {
	return find[Audit](ctx, c, call{path: "/v1/audit", form: []string{"currencies"}, lane: history, nodeWait: surveyWait}, "")
}

// pages gives the items under this field of every page.
func pages[T any](ctx context.Context, c *Client, path, field, asked string) iter.Seq2[T, error] {
	type ends struct {
		Next       string
		Unsearched *Unsearched
	}
	read := func(cursor string) (*[]T, *ends, error) {
		whole := path + "?" + asked
		if cursor != "" {
			whole += "&" + query("cursor", cursor)
		}
		page := call{method: http.MethodGet, path: whole, form: []string{field}, lane: history, nodeWait: surveyWait}
		got, err := c.send(ctx, page, nil)
		for searches := 1; field == "balances" && searches < maxSearches && isSearching(err) && ctx.Err() == nil; searches++ {
			got, err = c.send(ctx, page, nil)
		}
		fields, err := decode[map[string]json.RawMessage](got, err)
		if err != nil {
			return nil, nil, err
		}
		items, err := decode[[]T](answer{body: (*fields)[field]}, nil)
		end, err := decode[ends](got, err)
		return items, end, err
	}
	return func(yield func(T, error) bool) {
		var none T
		var unsearched *Unsearched
		for cursor, isFirst := "", true; isFirst || cursor != ""; isFirst = false {
			items, end, err := read(cursor)
			if err != nil {
				yield(none, err)
				return
			}
			for _, item := range *items {
				if !yield(item, nil) {
					return
				}
			}
			cursor, unsearched = end.Next, cmp.Or(unsearched, end.Unsearched)
		}
		if unsearched != nil {
			yield(none, &Incomplete{*unsearched})
		}
	}
}

func isSearching(err error) bool {
	return errors.Is(err, ErrNoAnswer) && strings.Contains(err.Error(), stillSearching)
}

// query takes names and values in turn, and leaves out the empty values.
func query(pairs ...string) string {
	values := url.Values{}
	for place := 0; place < len(pairs); place += 2 {
		if pairs[place+1] != "" {
			values.Set(pairs[place], pairs[place+1])
		}
	}
	return values.Encode()
}

func (only Listing) filters() string {
	return filter("currency", only.Currency) + filter("label", only.Label)
}

// filter gives a further part of a query. It sends an empty value too, which a node refuses.
func filter(name string, value *string) string {
	if value == nil {
		return ""
	}
	return "&" + name + "=" + url.QueryEscape(*value)
}

func date(at time.Time) string {
	if at.IsZero() {
		return ""
	}
	return at.UTC().Format(time.RFC3339Nano)
}

func count(number int) string {
	if number == 0 {
		return ""
	}
	return strconv.Itoa(number)
}

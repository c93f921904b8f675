package pennyrail

// Only what has the ledger's own form counts as an answer: a success with its call's fields, or a problem with a known code and
// that code's status. So a proxy's page is never taken for a success or a rejection, and nor is the outcome of another key.

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"
)

type answer struct {
	body     json.RawMessage
	replayed bool
}

// failure is an attempt after which another node, or the same one later, may answer.
type failure struct {
	reason     string
	retryAfter time.Duration
	wasNotSent bool
	isFromNode bool
}

func (f *failure) Error() string { return f.reason }

// reply is an answer of HTTP's, or one outcome of a batch.
type reply struct {
	Status     int
	Body       json.RawMessage
	Replayed   bool
	Key        *string
	retryAfter time.Duration
}

func readReply(response *http.Response) (reply, error) {
	body, err := io.ReadAll(response.Body)
	seconds, _ := strconv.Atoi(response.Header.Get("Retry-After"))
	got := reply{Status: response.StatusCode, Body: body, retryAfter: time.Duration(seconds) * time.Second}
	got.Replayed = response.Header.Get("Idempotent-Replayed") == "true"
	if key := response.Header.Get("Idempotency-Key"); key != "" {
		got.Key = &key
	}
	return got, err
}

// judge gives a success, a [*Refused] or a [*failure].
func (r reply) judge(asked *call) (answer, error) {
	if r.isSuccess(asked) {
		return answer{r.Body, r.Replayed}, nil
	}
	if r.Key != nil && !asked.isAbout(*r.Key) {
		return answer{}, &failure{reason: fmt.Sprintf("a %d that is about another key", r.Status)}
	}
	var problem Problem
	if json.Unmarshal(r.Body, &problem) != nil || int(problem.Status) != r.Status || problem.Code == "" {
		return answer{}, &failure{reason: fmt.Sprintf("a %d that is not the ledger's", r.Status)}
	}
	isKnown, reason := statuses[problem.Code] == r.Status, problem.Detail
	if !isKnown {
		reason = fmt.Sprintf("a %d with the unknown code %s: %s", r.Status, problem.Code, problem.Detail)
	}
	if !isKnown || slices.Contains([]int{408, 429, 503}, r.Status) {
		return answer{}, &failure{reason: reason, retryAfter: r.retryAfter, isFromNode: isKnown}
	}
	return answer{}, &Refused{Problem: problem, replayed: r.Replayed}
}

func (r reply) isSuccess(asked *call) bool {
	if asked.form == nil {
		return r.Status == http.StatusNoContent && r.Key != nil && asked.isAbout(*r.Key)
	}
	var fields map[string]json.RawMessage
	if r.Status != http.StatusOK && r.Status != http.StatusCreated || json.Unmarshal(r.Body, &fields) != nil {
		return false
	}
	lacks := func(field string) bool { return fields[field] == nil }
	return !slices.ContainsFunc(asked.form, lacks) && asked.isAbout(string(fields["id"]))
}

// A node takes a key in any of the ways to write a UUID, and names it in one.
var punctuation = strings.NewReplacer("urn:uuid:", "", "-", "", "{", "", "}", "", `"`, "")

func (c *call) isAbout(key string) bool {
	digits := func(key string) string { return punctuation.Replace(strings.ToLower(strings.TrimSpace(key))) }
	return c.about == "" || digits(c.about) == digits(key)
}

func decode[T any](got answer, err error) (*T, error) {
	if err != nil {
		return nil, err
	}
	value := new(T)
	if err := json.Unmarshal(got.body, value); err != nil {
		return nil, fmt.Errorf("%w that can be read: %v", ErrNoAnswer, err)
	}
	return value, nil
}

package pennyrail

import (
	"errors"
	"fmt"
	"slices"
)

// Kind says what has become of a key. Only after [Rejected] is it safe to pay again with a new one.
type Kind int

const (
	// Unknown means that it may have been done, or may be yet. Send it again with the same key.
	Unknown Kind = iota
	// Committed means that it has been done, exactly once.
	Committed
	// Rejected means that this key has not moved money, and never will.
	Rejected
	// Conflict means that the key was used with other contents, and may have paid with those. Ask [Client.LookUp].
	Conflict
)

// Outcome is the end of a call that takes a key. It is no error, so that "not known" cannot be taken for "not paid".
type Outcome[T any] struct {
	Kind Kind
	// Value is set if it is committed.
	Value *T
	// Problem is set for a rejection or a conflict.
	Problem *Problem
	// Replayed says that an earlier attempt was committed or rejected.
	Replayed bool
	// Cause is set if it is unknown. It is a [*Refused], or wraps [ErrNoAnswer].
	Cause error
}

// ErrNoAnswer means that no node answered in time. The call may have taken effect, and is safe to repeat.
var ErrNoAnswer = errors.New("no answer")

// Refused is a problem that waiting will not mend.
type Refused struct {
	Problem
	replayed bool
	// An earlier attempt may have taken effect, or may yet.
	isRetry bool
}

func (r *Refused) Error() string { return fmt.Sprintf("%s: %s", r.Code, r.Detail) }

func (r *Refused) unanswered() error {
	return fmt.Errorf("%w: an attempt may have taken effect, or may yet; a later one got %s", ErrNoAnswer, r.Error())
}

// isLasting says whether every attempt must get it, since neither the request nor its token's grant changes.
func (r *Refused) isLasting() bool {
	return r.Code == CodeInvalidRequest || r.Code == CodeBodyTooLarge || r.Code == CodeForbidden
}

// Incomplete ends a search that has not covered all of the history. A transfer that it has not given may still exist.
type Incomplete struct{ Unsearched }

func (i *Incomplete) Error() string {
	return fmt.Sprintf("not searched before %s: %s", i.Until, i.Detail)
}

func invalid(detail string) *Refused {
	return &Refused{Problem: Problem{Type: "about:blank", Title: "Bad Request", Status: 400, Code: CodeInvalidRequest, Detail: detail}}
}

func refusal(err error) *Refused {
	refused, _ := err.(*Refused)
	return refused
}

// Only a success or a rejection is final. Any other error may have followed an attempt that was paid.
func outcomeOf[T any](got answer, err error) Outcome[T] {
	value, err := decode[T](got, err)
	switch refused := refusal(err); {
	case err == nil:
		return Outcome[T]{Kind: Committed, Value: value, Replayed: got.replayed}
	case refused != nil && refused.Code == CodeIdempotencyConflict:
		return Outcome[T]{Kind: Conflict, Problem: &refused.Problem}
	case refused != nil && slices.Contains(rejections, refused.Code):
		return Outcome[T]{Kind: Rejected, Problem: &refused.Problem, Replayed: refused.replayed}
	}
	return Outcome[T]{Cause: err}
}

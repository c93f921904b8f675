// Makes the calls that crates/pennyrail/tests/clients/packages asks for, as the other packages' drivers do.
//
// The argument is the client's settings. Each line of input is a list of calls, which are made at once, and each line of output
// is the list of their results.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"iter"
	"os"
	"reflect"
	"strings"
	"sync"
	"time"

	"pennyrail"
)

type object = map[string]any

var (
	client *pennyrail.Client
	ctx    = context.Background()
	// The driver's own word for what Go's types cannot hold, such as NaN for an amount. No caller can ask the package for that.
	errUntyped = &pennyrail.Refused{Problem: pennyrail.Problem{Code: pennyrail.CodeInvalidRequest}}
)

func main() {
	var settings struct {
		Nodes     []string
		Token     string
		TimeoutMs time.Duration `json:"timeout_ms"`
		More      struct {
			Zone             string
			AttemptTimeoutMs time.Duration `json:"attempt_timeout_ms"`
		}
	}
	must(0, json.Unmarshal([]byte(os.Args[1]), &settings))
	client = must(pennyrail.New(settings.Nodes, settings.Token, pennyrail.Options{
		Timeout: settings.TimeoutMs * time.Millisecond, AttemptTimeout: settings.More.AttemptTimeoutMs * time.Millisecond, Zone: settings.More.Zone,
	}))
	for input := json.NewDecoder(os.Stdin); input.More(); {
		var calls [][]json.RawMessage
		must(0, input.Decode(&calls))
		results := make([]any, len(calls))
		var all sync.WaitGroup
		for place, call := range calls {
			all.Add(1)
			go func() {
				defer all.Done()
				result, err := perform(arg[string](call, 0), call[1:])
				if results[place] = result; err != nil {
					results[place] = object{"error": describeError(err)}
				}
			}()
		}
		all.Wait()
		must(0, json.NewEncoder(os.Stdout).Encode(results))
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func arg[T any](args []json.RawMessage, place int) (value T) {
	if place < len(args) {
		must(0, json.Unmarshal(args[place], &value))
	}
	return value
}

func all[T any](items iter.Seq2[T, error]) (any, error) {
	list := []T{}
	for item, err := range items {
		if err != nil {
			return nil, err
		}
		list = append(list, item)
	}
	return list, nil
}

// listing reads the filters, if any are given. A label is one string here, so only the empty one is misshapen.
func listing(args []json.RawMessage) (only pennyrail.Listing, err error) {
	if len(args) > 0 && (json.Unmarshal(args[0], &only) != nil || only.Label != nil && strings.Contains(*only.Label, "=")) {
		err = errUntyped
	}
	return only, err
}

func perform(name string, args []json.RawMessage) (any, error) {
	switch name {
	case "new_key":
		return pennyrail.NewKey(), nil
	case "key_for":
		return pennyrail.KeyFor(arg[string](args, 0), arg[time.Time](args, 1)), nil
	case "entries":
		span := pennyrail.Span{Since: arg[time.Time](args, 2), Until: arg[time.Time](args, 3)}
		return all(client.Entries(ctx, arg[string](args, 0), span, arg[int](args, 1)))
	case "accounts":
		only := pennyrail.Listing{PageSize: arg[int](args, 0)}
		if len(args) > 1 {
			only.Label = pennyrail.Ptr(arg[string](args, 1) + "=" + arg[string](args, 2))
		}
		return all(client.Accounts(ctx, only))
	case "accounts_with":
		only, err := listing(args)
		if err != nil {
			return nil, err
		}
		return all(client.Accounts(ctx, only))
	case "balances":
		only, err := listing(args[1:])
		if err != nil {
			return nil, err
		}
		return all(client.Balances(ctx, arg[time.Time](args, 0), only))
	case "find_transfers":
		return all(client.FindTransfers(ctx, arg[pennyrail.Search](args, 0)))
	case "changes":
		return client.Changes(ctx, pennyrail.Feed{Cursor: arg[string](args, 0)}, 0)
	case "then_change":
		// A call returns only once it is over, so its caller has no moment in which to change it.
		call := arg[[]json.RawMessage](args, 1)
		return perform(arg[string](call, 0), call[1:])
	case "follow":
		var pages []any
		for page, err := range client.Follow(ctx, pennyrail.Feed{Limit: arg[int](args, 0)}) {
			if err != nil || len(page.Events) == 0 {
				return pages, err
			}
			pages = append(pages, page)
		}
	}
	return callMethod(name, args)
}

func callMethod(name string, args []json.RawMessage) (any, error) {
	var words []string
	for word := range strings.SplitSeq(name, "_") {
		words = append(words, strings.ToUpper(word[:1])+word[1:])
	}
	method, values := reflect.ValueOf(client).MethodByName(strings.Join(words, "")), []reflect.Value{reflect.ValueOf(ctx)}
	hasOutcome := method.Type().Out(0).Kind() == reflect.Struct
	for place, text := range args {
		value, decoder := reflect.New(method.Type().In(place+1)), json.NewDecoder(bytes.NewReader(text))
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(value.Interface()); err != nil && hasOutcome {
			return object{"kind": "unknown", "cause": describeError(errUntyped)}, nil
		} else if err != nil {
			return nil, errUntyped
		}
		values = append(values, value.Elem())
	}
	results := method.Call(values)
	if hasOutcome {
		return describe(results[0]), nil
	}
	err, _ := results[len(results)-1].Interface().(error)
	return results[0].Interface(), err
}

func describe(outcome reflect.Value) object {
	field := func(name string) any { return outcome.FieldByName(name).Interface() }
	switch field("Kind") {
	case pennyrail.Committed:
		return object{"kind": "committed", "value": field("Value"), "replayed": field("Replayed")}
	case pennyrail.Rejected:
		return object{"kind": "rejected", "code": field("Problem").(*pennyrail.Problem).Code, "replayed": field("Replayed")}
	case pennyrail.Conflict:
		return object{"kind": "conflict"}
	}
	return object{"kind": "unknown", "cause": describeError(field("Cause").(error))}
}

func describeError(err error) string {
	var refused *pennyrail.Refused
	var incomplete *pennyrail.Incomplete
	switch {
	case errors.As(err, &refused):
		return string(refused.Code)
	case errors.As(err, &incomplete):
		return "incomplete"
	case errors.Is(err, pennyrail.ErrNoAnswer):
		return "no_answer"
	}
	panic(err)
}

// Rides through an upgrade with the Go package, as ride.py does with the Python one.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strconv"
	"time"

	"pennyrail"
)

const (
	currency, operator = "GOL", 7_000_000_000
	riders, funds      = 24, 1_000_000
	pause              = 200 * time.Millisecond
)

var ctx = context.Background()

func must[T any](value T, err error) T {
	if err != nil {
		log.Panic(err)
	}
	return value
}

func committed[T any](outcome pennyrail.Outcome[T]) T {
	if outcome.Kind != pennyrail.Committed {
		log.Panic(outcome.Cause, outcome.Problem)
	}
	return *outcome.Value
}

func equal(got, wanted int64) {
	if got != wanted {
		log.Panicf("%d should be %d", got, wanted)
	}
}

func ride(client *pennyrail.Client, card string, until time.Time) (fares int64) {
	must(client.OpenAccount(ctx, card, currency))
	settled := pennyrail.WaitSettled
	committed(client.Transfer(ctx, pennyrail.NewKey(), pennyrail.NewTransfer{From: "reserve:" + currency, To: card, Amount: funds, Wait: &settled}))
	for ; time.Now().Before(until); time.Sleep(pause) {
		fares++
		hold, key := pennyrail.NewKey(), pennyrail.NewKey()
		committed(client.Hold(ctx, hold, pennyrail.NewHold{Account: card, Amount: 9, ExpiresInS: 600}))
		fare := pennyrail.NewTransfer{From: card, To: strconv.Itoa(operator), Amount: 1, Hold: &hold, Wait: &settled}
		for range 2 {
			equal(*committed(client.Transfer(ctx, key, fare)).Balance, funds-fares)
		}
		equal(must(client.LookUp(ctx, card, key)).Amount, 1)
		equal(*must(client.Account(ctx, card)).Available, funds-fares)
	}
	balance := funds - fares
	for entry, err := range client.Entries(ctx, card, pennyrail.Span{}, 0) {
		equal(must(entry, err).Balance, balance)
		balance++
	}
	equal(balance, funds+1)
	return fares
}

func follow(client *pennyrail.Client, key string, sequences chan<- int64) {
	prefix := fmt.Sprintf("%064b", must(strconv.ParseUint(key, 16, 64)))
	for page, err := range client.Follow(ctx, pennyrail.Feed{Prefix: prefix}) {
		for _, event := range must(page, err).Events {
			if event.Type == "entry" {
				sequences <- *event.Sequence
			}
		}
	}
}

func main() {
	until := time.Unix(must(strconv.ParseInt(os.Args[1], 10, 64)), 0)
	client := must(pennyrail.New(os.Args[2:], os.Getenv("PENNYRAIL_TOKEN"), pennyrail.Options{}))
	must(client.CreateCurrency(ctx, currency, riders*funds))
	counts, sequences := make(chan int64), make(chan int64, funds)
	go follow(client, must(client.OpenAccount(ctx, strconv.Itoa(operator), currency)).Key, sequences)
	for rider := range riders {
		go func() { counts <- ride(client, strconv.Itoa(operator+1+rider), until) }()
	}
	var fares int64
	for range riders {
		fares += <-counts
	}
	equal(*must(client.Account(ctx, strconv.Itoa(operator))).Balance, fares)
	followed := map[int64]bool{}
	for late := time.After(30 * time.Second); int64(len(followed)) < fares; {
		select {
		case sequence := <-sequences:
			equal(sequence, min(max(sequence, 1), fares))
			followed[sequence] = true
		case <-late:
			equal(int64(len(followed)), fares)
		}
	}
	fmt.Printf("Go: %d fares, each answered rightly, and in the statements and the feed\n", fares)
}

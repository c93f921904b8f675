package pennyrail

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"
)

// Bug 2123.
func TestSilentAndClosedAddressesArePassedOver(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	sound, _ := net.Pipe()
	connect := func(address string) (net.Conn, error) {
		switch address {
		case "silent":
			<-ctx.Done()
		case "sound":
			return sound, nil
		}
		return nil, errors.New(address)
	}
	if got, err := firstToAnswer(ctx, []string{"silent", "closed", "silent", "sound"}, connect); got != sound || ctx.Err() != nil {
		t.Fatal(err)
	}
	if _, err := firstToAnswer(ctx, []string{"closed", "closed"}, connect); err == nil {
		t.Fatal("no address has answered, and there is no error")
	}
}

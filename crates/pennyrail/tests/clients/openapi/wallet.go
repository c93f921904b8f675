// Moves amounts beyond 32 bits through the client that openapi-generator makes. The arguments are a node's URL, a token and a key.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"time"

	api "github.com/GIT_USER_ID/GIT_REPO_ID"
)

func must[T any](answer T, _ *http.Response, err error) T {
	if err != nil {
		panic(err)
	}
	return answer
}

func main() {
	config, key := api.NewConfiguration(), os.Args[3]
	config.Servers = api.ServerConfigurations{{URL: os.Args[1]}}
	client, ctx := api.NewAPIClient(config), context.WithValue(context.Background(), api.ContextAccessToken, os.Args[2])

	euro := must(client.MoneyAPI.PutCurrency(ctx, "EUR").CurrencyRequest(api.CurrencyRequest{Supply: 1<<53 - 1}).Execute())
	must(client.MoneyAPI.PutAccount(ctx, "1").AccountRequest(api.AccountRequest{Currency: "EUR"}).Execute())
	topUp := api.TransferRequest{From: euro.Reserve, To: "1", Amount: 1 << 40}
	paid := must(client.MoneyAPI.PostTransfer(ctx).IdempotencyKey(key).TransferRequest(topUp).Execute())
	page := must(client.HistoryAPI.GetEntries(ctx, euro.Reserve).Limit(1).Since(time.Now().Add(-time.Hour)).Execute())
	must(client.HistoryAPI.GetTransfer(ctx, euro.Reserve, key).Execute())
	must(client.MoneyAPI.GetAccount(ctx, "1").Execute())
	must(client.AuditAPI.Audit(ctx).Execute())
	must(client.NodesAPI.ListNodes(ctx).Execute())
	must(client.PolicyAPI.GetPolicy(ctx).Execute())
	must(client.ShardsAPI.List(ctx).Execute())
	must(client.StatusAPI.Status(ctx).Execute())
	must(client.TokensAPI.GetTokens(ctx).Execute())
	if err := json.Unmarshal([]byte(`{"to": "1", "amount": 1, "a_later_field": 1}`), &api.Fee{}); err != nil {
		panic(err)
	}
	for text, answer := range map[string]any{
		`{"id": "x", "type": "later", "reason": "later", "account": "1", "key": "0", "time": "2027-01-08T17:20:31Z"}`: &api.ChangeEvent{},
		`{"type": "", "title": "", "status": 422, "code": "later", "detail": ""}`:                                     &api.Problem{},
	} {
		if err := json.Unmarshal([]byte(text), answer); err != nil {
			panic(err)
		}
	}
	fmt.Println(*paid.Balance, page.Entries[0].Amount)
}

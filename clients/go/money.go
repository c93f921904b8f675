package pennyrail

import (
	"context"
	"net/http"
	"time"
)

// A node that changes a token waits up to 2 s for a shard that is down, and as long again for a node that is.
const tokenWait = 4 * time.Second

var accountForm = []string{"id", "currency", "key"}

// Transfer pays, at most once for this payer and key, however often it is called.
func (c *Client) Transfer(ctx context.Context, key string, transfer NewTransfer) Outcome[Transfer] {
	form := []string{"id", "status", "from", "to", "amount", "sequence"}
	asked := call{method: http.MethodPost, path: "/v1/transfers", form: form, key: key, about: key, account: transfer.From, lane: transfers}
	return outcomeOf[Transfer](c.send(ctx, asked, transfer))
}

// Hold reserves money, at most once for this account and key. A transfer whose Hold is this key captures it.
func (c *Client) Hold(ctx context.Context, key string, hold NewHold) Outcome[Hold] {
	form := []string{"id", "account", "amount", "expires_at"}
	asked := call{method: http.MethodPost, path: "/v1/holds", form: form, key: key, about: key, account: hold.Account, lane: transfers}
	return outcomeOf[Hold](c.send(ctx, asked, hold))
}

// CloseAccount pays out the whole balance and closes the account, at most once for this key. A new key sweeps again.
func (c *Client) CloseAccount(ctx context.Context, key, id, sweepTo string) Outcome[Sweep] {
	asked := call{method: http.MethodPost, path: path("accounts", id, "close"), form: []string{"id", "swept"}, key: key, about: key}
	return outcomeOf[Sweep](c.send(ctx, asked, AccountClosing{SweepTo: sweepTo}))
}

// ReleaseHold frees what the hold reserves, if it is still open. After [CodeHoldNotFound] this call will free nothing.
func (c *Client) ReleaseHold(ctx context.Context, account, key string) error {
	_, err := c.change(ctx, call{method: http.MethodDelete, path: path("accounts", account, "holds", key), about: key, account: account}, nil)
	return err
}

// LookUp says what became of a key. Nil is not final: an attempt may still be on its way.
func (c *Client) LookUp(ctx context.Context, payer, key string) (*PastTransfer, error) {
	form := []string{"id", "status", "from", "to", "amount", "time"}
	asked := call{path: path("accounts", payer, "transfers", key), form: form, account: payer, lane: history}
	return find[PastTransfer](ctx, c, asked, CodeTransferNotFound)
}

// Account is a linearizable read. It gives nil if there is no such account.
func (c *Client) Account(ctx context.Context, id string) (*Account, error) {
	return find[Account](ctx, c, call{path: path("accounts", id), form: accountForm, account: id}, CodeAccountNotFound)
}

// Caps says what the account has paid under its caps. It gives nil if there is no such account.
func (c *Client) Caps(ctx context.Context, account string) (*CapTotals, error) {
	return find[CapTotals](ctx, c, call{path: path("accounts", account, "caps"), form: []string{"sequence", "caps"}}, CodeAccountNotFound)
}

// OpenAccount opens an empty account, unless it exists with this currency.
func (c *Client) OpenAccount(ctx context.Context, id, currency string) (*Account, error) {
	return create[Account](ctx, c, call{path: path("accounts", id), form: accountForm, account: id}, NewAccount{Currency: currency})
}

// MakePocket gives the account an empty pocket, unless it has one of this name.
func (c *Client) MakePocket(ctx context.Context, account, name string) (*Pocket, error) {
	return create[Pocket](ctx, c, call{path: path("accounts", account, "pockets", name), form: []string{"account", "name"}}, struct{}{})
}

// CreateCurrency creates a currency, unless it exists with this supply.
func (c *Client) CreateCurrency(ctx context.Context, code string, supply Amount) (*Currency, error) {
	asked := call{path: path("currencies", code), form: []string{"code", "supply", "reserve"}}
	return create[Currency](ctx, c, asked, NewCurrency{Supply: supply})
}

// What exists with other contents does so for good.
func create[T any](ctx context.Context, c *Client, asked call, body any) (*T, error) {
	asked.method = http.MethodPut
	return decode[T](c.change(ctx, asked, body, CodeConflict))
}

// SetFrozen freezes or thaws an account that has this version. After [CodeVersionMismatch] this call changes nothing.
func (c *Client) SetFrozen(ctx context.Context, id string, frozen bool, version int64) (*Account, error) {
	asked := call{method: http.MethodPatch, path: path("accounts", id), form: accountForm, key: NewKey()}
	changed, err := decode[Account](c.send(ctx, asked, AccountChange{Frozen: frozen, Version: version}))
	refused := refusal(err)
	if refused == nil || !refused.isRetry || refused.isLasting() {
		return changed, err
	}
	// Only the opposite change, from that very version, shows that no attempt has taken effect or ever will.
	now, _ := c.Account(ctx, id)
	if now != nil && now.Frozen != nil && *now.Frozen != frozen && now.Version != nil && *now.Version == version+1 {
		return nil, refused
	}
	return nil, refused.unanswered()
}

// CreateToken makes a token. If an answer is lost, the retry makes a second, and nobody has the secret of the first.
func (c *Client) CreateToken(ctx context.Context, token NewToken) (*TokenChange, error) {
	for _, accounts := range []*[]AccountId{token.Payers, token.Payees} {
		// A nil slice would be sent as null, which allows every account.
		if accounts != nil && len(*accounts) == 0 {
			return nil, invalid("give one or more payers or payees, or leave the list out")
		}
	}
	return c.changeToken(ctx, http.MethodPost, "/v1/tokens", token)
}

// RevokeToken revokes the token with this id, for good. After [ErrNoAnswer] some nodes may still take it.
func (c *Client) RevokeToken(ctx context.Context, id string) (*TokenChange, error) {
	return c.changeToken(ctx, http.MethodDelete, path("tokens", id), nil)
}

func (c *Client) changeToken(ctx context.Context, method, path string, body any) (*TokenChange, error) {
	asked := call{method: method, path: path, form: []string{"id", "revoked", "unconfirmed"}, isPatient: true, nodeWait: tokenWait}
	return decode[TokenChange](c.change(ctx, asked, body))
}

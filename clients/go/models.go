// Code generated from the OpenAPI description by clients/generate. DO NOT EDIT.

package pennyrail

type Account struct {
	// The part of the balance that no open hold reserves.
	Available *int64 `json:"available,omitzero"`
	// The part of each pocket's balance that no open hold reserves. It comes with `pockets`.
	AvailableIn map[string]int64 `json:"available_in,omitzero"`
	// Left out, with all that follows but `key`, when a token without the `read` scope opens the account.
	Balance *int64 `json:"balance,omitzero"`
	// True once it has been closed, and left out until then. A closed account pays nothing, and is still credited.
	Closed   *bool  `json:"closed,omitzero"`
	Currency string `json:"currency"`
	// A frozen account pays only its open holds, and the sweep of a closing. It is still credited.
	Frozen *bool  `json:"frozen,omitzero"`
	ID     string `json:"id"`
	// The hash of the id, in 16 hex digits. The shard whose prefix it starts with owns the account.
	Key string `json:"key"`
	// The balance of each pocket, `main` included. Left out until one has been made, and from the answer to a freeze or a thaw.
	Pockets map[string]int64 `json:"pockets,omitzero"`
	// How many times the balance has changed.
	Sequence *int64 `json:"sequence,omitzero"`
	// How many times it has been frozen or thawed. The next such change must name this number.
	Version *int64 `json:"version,omitzero"`
}

type AccountChange struct {
	Frozen bool `json:"frozen"`
	// The account's `version`, from a read.
	Version int64 `json:"version"`
}

type AccountClosing struct {
	SweepTo AccountId `json:"sweep_to"`
}

// 128 bits of the caller's choosing: a UUID with its hyphens, or a decimal number below 2^128. Answers write an id
// below 2^64 as a number without leading zeros, and any other as a UUID. `reserve:` and a code is that currency's reserve.
type AccountId = string

type AccountLabels struct {
	Labels map[string]string `json:"labels"`
	// How many times they have been set. The next change must name this number. It is not the version of the account's freezes.
	Version int64 `json:"version"`
}

type AccountPage struct {
	Accounts []ListedAccount `json:"accounts"`
	// The `cursor` for the next page, or null if there is none.
	Next *string `json:"next,omitzero"`
}

type NewAccount struct {
	Currency CurrencyCode `json:"currency"`
}

type NewAccounts struct {
	Currency CurrencyCode `json:"currency"`
	Ids      []AccountId  `json:"ids"`
}

// In the currency's smallest unit.
type Amount = int64

type Audit struct {
	Currencies []Total `json:"currencies"`
}

type BalancePage struct {
	Balances []PastBalance `json:"balances"`
	// The `cursor` for the next page, or null if there is none.
	Next *string `json:"next,omitzero"`
}

// The payer's payments under this name and period add up to `max` at most, with their fees.
type Cap struct {
	Max Amount `json:"max"`
	// At most 32 bytes in UTF-8. An account can have 16 names.
	Name string `json:"name"`
	// The caller's own number for it. An account keeps the two highest periods of each name.
	Period int64 `json:"period"`
}

type CapTotal struct {
	Name string `json:"name"`
	// With the fees.
	Paid   int64 `json:"paid"`
	Period int64 `json:"period"`
}

// What an account had paid under its caps, at this `sequence`.
type CapTotals struct {
	// For each name, the two highest periods in which it has paid, the lower first.
	Caps     []CapTotal `json:"caps"`
	Sequence int64      `json:"sequence"`
}

// One change of one account. The fields that its type does not have are left out.
type ChangeEvent struct {
	// With `up_to`: the `amount` of the request.
	Asked *int64 `json:"asked,omitzero"`
	Cap   *Cap   `json:"cap,omitzero"`
	// If there were several. A lone one is shown as `cap`.
	Caps []Cap `json:"caps,omitzero"`
	// The key is that of a closing of the paying account.
	Closes *bool `json:"closes,omitzero"`
	// What each of the payee's pockets got. Left out if only `main` could have got any, or the token is told no balances.
	Credited map[string]int64 `json:"credited,omitzero"`
	Draw     []string         `json:"draw,omitzero"`
	// What each of the payer's pockets gave, with the fees. Left out if only `main` could have given, or the token is told no balances.
	Drawn map[string]int64 `json:"drawn,omitzero"`
	// The part of `drawn` that a capture took beyond its hold. A partial refund returns that first.
	Excess     map[string]int64 `json:"excess,omitzero"`
	IfSequence *int64           `json:"if_sequence,omitzero"`
	Into       *string          `json:"into,omitzero"`
	KeepRest   *bool            `json:"keep_rest,omitzero"`
	// With `up_to` and a cap: what the caps allowed beyond `amount`, and the payer's funds did not. Left out if that is 0.
	Owed    *int64 `json:"owed,omitzero"`
	Partial *bool  `json:"partial,omitzero"`
	// Just after a partial refund: how much of its payment could still be refunded.
	Refundable *int64 `json:"refundable,omitzero"`
	// The key of the hold that this one replaces.
	Replaces *string `json:"replaces,omitzero"`
	// With `keep_rest`: what the hold reserved just afterwards. At 0 it had ended.
	StillHeld *int64 `json:"still_held,omitzero"`
	UpTo      *bool  `json:"up_to,omitzero"`
	// If the key is a hold's own: the lifetime that was asked for.
	ExpiresInS *int64 `json:"expires_in_s,omitzero"`
	// The payer was also debited for these. A payee's entry does not show them.
	Fees []Fee `json:"fees,omitzero"`
	// The key of the hold that it captures, or that an event is about. A payee's entry does not show it.
	Hold      *string `json:"hold,omitzero"`
	Reference *string `json:"reference,omitzero"`
	// The key of the payment that this refunds.
	RefundOf *string `json:"refund_of,omitzero"`
	// The last 8 digits of the id of the token that asked. It is in the payer's entries, events, look-ups and searches, and not in
	// the answer to a transfer. Left out if the nodes' secret asked, a salvage has rebuilt the debit, or it is from before format 6.
	Token   *string `json:"token,omitzero"`
	Account string  `json:"account"`
	// What an `entry` added to the balance, so negative for a debit; or what a hold reserved.
	Amount *int64 `json:"amount,omitzero"`
	// Just after an `entry`.
	Balance *int64 `json:"balance,omitzero"`
	// Of an `entry`: the other account.
	Counterparty *string `json:"counterparty,omitzero"`
	// Of an `entry`, and of `opened`.
	Currency *string `json:"currency,omitzero"`
	// It rises whenever the ledger's dates step back. A rewind goes by it, and then by `time`. An earlier version leaves it out.
	Era *int64 `json:"era,omitzero"`
	// Of `held`, in RFC 3339.
	ExpiresAt *string `json:"expires_at,omitzero"`
	// The same whenever this event is delivered again, and no other event's.
	ID string `json:"id"`
	// The account's key, by which a rewind withdraws events.
	Key string `json:"key"`
	// Of `labelled`: all that the account now has.
	Labels map[string]string `json:"labels,omitzero"`
	// Of `pocket_made`: its name.
	Pocket *string     `json:"pocket,omitzero"`
	Reason *HoldEnding `json:"reason,omitzero"`
	// Of an `entry`: how many times the balance has changed.
	Sequence *int64 `json:"sequence,omitzero"`
	// By the cluster's clocks, in RFC 3339.
	Time string `json:"time"`
	// Of an `entry`: the transfer's idempotency key.
	Transfer *string    `json:"transfer,omitzero"`
	Type     ChangeType `json:"type"`
	// Of `frozen` and `thawed`: the account's new version. Of `labelled`: that of its labels.
	Version *int64 `json:"version,omitzero"`
}

// Later versions will add types. Pass over any that you do not know.
type ChangeType string

const (
	ChangeTypeEntry      ChangeType = "entry"
	ChangeTypeOpened     ChangeType = "opened"
	ChangeTypeFrozen     ChangeType = "frozen"
	ChangeTypeThawed     ChangeType = "thawed"
	ChangeTypeClosed     ChangeType = "closed"
	ChangeTypeHeld       ChangeType = "held"
	ChangeTypeHoldClosed ChangeType = "hold_closed"
	ChangeTypePocketMade ChangeType = "pocket_made"
	ChangeTypeLabelled   ChangeType = "labelled"
)

// One page of the change feed.
type Changes struct {
	// Whether the cursor has passed every event that was committed before the request was sent.
	CaughtUp bool `json:"caught_up"`
	// In RFC 3339. The cursor has passed every event that is, or ever will be, before this time. Null if the feed cannot tell.
	CompleteUntil *string `json:"complete_until,omitzero"`
	// Where the next page starts.
	Cursor string `json:"cursor"`
	// Each account's are in the order of their commits.
	Events []ChangeEvent `json:"events"`
}

// Stable: programs should go by this.
type Code string

const (
	CodeInvalidRequest       Code = "invalid_request"
	CodeInvalidBatch         Code = "invalid_batch"
	CodeUnauthorized         Code = "unauthorized"
	CodeForbidden            Code = "forbidden"
	CodeAccountNotFound      Code = "account_not_found"
	CodeTransferNotFound     Code = "transfer_not_found"
	CodeHoldNotFound         Code = "hold_not_found"
	CodeTokenNotFound        Code = "token_not_found"
	CodeNodeNotFound         Code = "node_not_found"
	CodeNotFound             Code = "not_found"
	CodeMethodNotAllowed     Code = "method_not_allowed"
	CodeBodyIncomplete       Code = "body_incomplete"
	CodeConflict             Code = "conflict"
	CodeIDInFuture           Code = "id_in_future"
	CodeVersionMismatch      Code = "version_mismatch"
	CodeCursorLost           Code = "cursor_lost"
	CodeEventsLost           Code = "events_lost"
	CodeBodyTooLarge         Code = "body_too_large"
	CodeInsufficientFunds    Code = "insufficient_funds"
	CodeUnknownAccount       Code = "unknown_account"
	CodeCurrencyMismatch     Code = "currency_mismatch"
	CodeAccountFrozen        Code = "account_frozen"
	CodeUnknownPayment       Code = "unknown_payment"
	CodeRefundExceedsPayment Code = "refund_exceeds_payment"
	CodeAlreadyRefunded      Code = "already_refunded"
	CodeHoldNotOpen          Code = "hold_not_open"
	CodeTooManyHolds         Code = "too_many_holds"
	CodeSequenceMismatch     Code = "sequence_mismatch"
	CodeCapExceeded          Code = "cap_exceeded"
	CodeCapPeriodOver        Code = "cap_period_over"
	CodeTooManyCaps          Code = "too_many_caps"
	CodeTooManyRefunds       Code = "too_many_refunds"
	CodeAccountClosed        Code = "account_closed"
	CodeHoldsOpen            Code = "holds_open"
	CodeUnknownPocket        Code = "unknown_pocket"
	CodeIdempotencyConflict  Code = "idempotency_conflict"
	CodeUnknownCurrency      Code = "unknown_currency"
	CodeVersionRequired      Code = "version_required"
	CodeOverLimit            Code = "over_limit"
	CodeOutcomeUnknown       Code = "outcome_unknown"
	CodeUnavailable          Code = "unavailable"
	CodeOutOfMemory          Code = "out_of_memory"
)

type Currency struct {
	Code string `json:"code"`
	// The account in which the supply starts. A top-up is a transfer from it.
	Reserve string `json:"reserve"`
	Supply  int64  `json:"supply"`
}

// 3 to 6 capital letters or digits.
type CurrencyCode = string

type NewCurrency struct {
	// All that there will ever be, in the smallest unit. It starts in the reserve account.
	Supply Amount `json:"supply"`
}

// One change of an account's balance.
type Entry struct {
	// With `up_to`: the `amount` of the request.
	Asked *int64 `json:"asked,omitzero"`
	Cap   *Cap   `json:"cap,omitzero"`
	// If there were several. A lone one is shown as `cap`.
	Caps []Cap `json:"caps,omitzero"`
	// The key is that of a closing of the paying account.
	Closes *bool `json:"closes,omitzero"`
	// What each of the payee's pockets got. Left out if only `main` could have got any, or the token is told no balances.
	Credited map[string]int64 `json:"credited,omitzero"`
	Draw     []string         `json:"draw,omitzero"`
	// What each of the payer's pockets gave, with the fees. Left out if only `main` could have given, or the token is told no balances.
	Drawn map[string]int64 `json:"drawn,omitzero"`
	// The part of `drawn` that a capture took beyond its hold. A partial refund returns that first.
	Excess     map[string]int64 `json:"excess,omitzero"`
	IfSequence *int64           `json:"if_sequence,omitzero"`
	Into       *string          `json:"into,omitzero"`
	KeepRest   *bool            `json:"keep_rest,omitzero"`
	// With `up_to` and a cap: what the caps allowed beyond `amount`, and the payer's funds did not. Left out if that is 0.
	Owed    *int64 `json:"owed,omitzero"`
	Partial *bool  `json:"partial,omitzero"`
	// Just after a partial refund: how much of its payment could still be refunded.
	Refundable *int64 `json:"refundable,omitzero"`
	// The key of the hold that this one replaces.
	Replaces *string `json:"replaces,omitzero"`
	// With `keep_rest`: what the hold reserved just afterwards. At 0 it had ended.
	StillHeld *int64 `json:"still_held,omitzero"`
	UpTo      *bool  `json:"up_to,omitzero"`
	// If the key is a hold's own: the lifetime that was asked for.
	ExpiresInS *int64 `json:"expires_in_s,omitzero"`
	// The payer was also debited for these. A payee's entry does not show them.
	Fees []Fee `json:"fees,omitzero"`
	// The key of the hold that it captures, or that an event is about. A payee's entry does not show it.
	Hold      *string `json:"hold,omitzero"`
	Reference *string `json:"reference,omitzero"`
	// The key of the payment that this refunds.
	RefundOf *string `json:"refund_of,omitzero"`
	// The last 8 digits of the id of the token that asked. It is in the payer's entries, events, look-ups and searches, and not in
	// the answer to a transfer. Left out if the nodes' secret asked, a salvage has rebuilt the debit, or it is from before format 6.
	Token *string `json:"token,omitzero"`
	// Negative for a debit, which includes its fees.
	Amount int64 `json:"amount"`
	// Just after the change.
	Balance int64 `json:"balance"`
	// The other account.
	Counterparty string `json:"counterparty"`
	Currency     string `json:"currency"`
	Sequence     int64  `json:"sequence"`
	// By the cluster's clocks, in RFC 3339.
	Time string `json:"time"`
	// The transfer's idempotency key. A reserve's first entry, its supply, has the nil UUID.
	Transfer string `json:"transfer"`
}

// Drop or undo the events whose `key` is from `first` to `last`, if their `era` is later, or is the same and their `time` is `since` or later.
type ExactRange struct {
	Era   int64  `json:"era"`
	First string `json:"first"`
	Last  string `json:"last"`
	Since string `json:"since"`
}

// The events that are withdrawn, for each range of keys.
type ExactRewind struct {
	// It gives what this ledger has in their place.
	Cursor string       `json:"cursor"`
	Ranges []ExactRange `json:"ranges"`
}

type Fee struct {
	Amount int64  `json:"amount"`
	To     string `json:"to"`
}

type NewFee struct {
	Amount Amount    `json:"amount"`
	To     AccountId `json:"to"`
}

// `held` says that a hold was opened, which may have been closed since.
type FoundStatus string

const (
	FoundStatusCommitted FoundStatus = "committed"
	FoundStatusRejected  FoundStatus = "rejected"
	FoundStatusHeld      FoundStatus = "held"
)

// Where only payees are searched for, `to`, `amount` and the terms are what their first entry shows, and `fees` has their further credits.
type FoundTransfer struct {
	// With `up_to`: the `amount` of the request.
	Asked *int64 `json:"asked,omitzero"`
	Cap   *Cap   `json:"cap,omitzero"`
	// If there were several. A lone one is shown as `cap`.
	Caps []Cap `json:"caps,omitzero"`
	// The key is that of a closing of the paying account.
	Closes *bool `json:"closes,omitzero"`
	// What each of the payee's pockets got. Left out if only `main` could have got any, or the token is told no balances.
	Credited map[string]int64 `json:"credited,omitzero"`
	Draw     []string         `json:"draw,omitzero"`
	// What each of the payer's pockets gave, with the fees. Left out if only `main` could have given, or the token is told no balances.
	Drawn map[string]int64 `json:"drawn,omitzero"`
	// The part of `drawn` that a capture took beyond its hold. A partial refund returns that first.
	Excess     map[string]int64 `json:"excess,omitzero"`
	IfSequence *int64           `json:"if_sequence,omitzero"`
	Into       *string          `json:"into,omitzero"`
	KeepRest   *bool            `json:"keep_rest,omitzero"`
	// With `up_to` and a cap: what the caps allowed beyond `amount`, and the payer's funds did not. Left out if that is 0.
	Owed    *int64 `json:"owed,omitzero"`
	Partial *bool  `json:"partial,omitzero"`
	// Just after a partial refund: how much of its payment could still be refunded.
	Refundable *int64 `json:"refundable,omitzero"`
	// The key of the hold that this one replaces.
	Replaces *string `json:"replaces,omitzero"`
	// With `keep_rest`: what the hold reserved just afterwards. At 0 it had ended.
	StillHeld *int64 `json:"still_held,omitzero"`
	UpTo      *bool  `json:"up_to,omitzero"`
	// If the key is a hold's own: the lifetime that was asked for.
	ExpiresInS *int64 `json:"expires_in_s,omitzero"`
	// The payer was also debited for these. A payee's entry does not show them.
	Fees []Fee `json:"fees,omitzero"`
	// The key of the hold that it captures, or that an event is about. A payee's entry does not show it.
	Hold      *string `json:"hold,omitzero"`
	Reference *string `json:"reference,omitzero"`
	// The key of the payment that this refunds.
	RefundOf *string `json:"refund_of,omitzero"`
	// The last 8 digits of the id of the token that asked. It is in the payer's entries, events, look-ups and searches, and not in
	// the answer to a transfer. Left out if the nodes' secret asked, a salvage has rebuilt the debit, or it is from before format 6.
	Token  *string        `json:"token,omitzero"`
	Amount int64          `json:"amount"`
	Code   *RejectionCode `json:"code,omitzero"`
	// Null unless money moved.
	Currency *string `json:"currency,omitzero"`
	From     string  `json:"from"`
	// The idempotency key.
	ID     string      `json:"id"`
	Status FoundStatus `json:"status"`
	// By the cluster's clocks, in RFC 3339.
	Time string `json:"time"`
	To   string `json:"to"`
}

type FoundTransfers struct {
	// The `cursor` for older ones, or null if there are none.
	Next *string `json:"next,omitzero"`
	// Newest first.
	Transfers  []FoundTransfer `json:"transfers"`
	Unsearched *Unsearched     `json:"unsearched,omitzero"`
}

// A hold that has been opened. A retry is told the same, even once the hold has been closed.
type Hold struct {
	Account string   `json:"account"`
	Amount  int64    `json:"amount"`
	Draw    []string `json:"draw,omitzero"`
	// With `draw`: what it reserves in each pocket. Not in a list, nor if the token is told no balances.
	Drawn map[string]int64 `json:"drawn,omitzero"`
	// By the cluster's clocks, in RFC 3339. It is closed soon after.
	ExpiresAt string `json:"expires_at"`
	// The idempotency key, by which it is captured or released.
	ID        string  `json:"id"`
	Reference *string `json:"reference,omitzero"`
	Replaces  *string `json:"replaces,omitzero"`
}

// Why a hold was closed.
type HoldEnding string

const (
	HoldEndingCaptured HoldEnding = "captured"
	HoldEndingReleased HoldEnding = "released"
	HoldEndingExpired  HoldEnding = "expired"
	HoldEndingReplaced HoldEnding = "replaced"
)

type NewHold struct {
	Account AccountId `json:"account"`
	Amount  Amount    `json:"amount"`
	// The pockets to reserve the amount in, in order. One that the account lacks gives nothing. The default is `main` alone.
	Draw       []PocketName `json:"draw,omitzero"`
	ExpiresInS Lifetime     `json:"expires_in_s"`
	Reference  *Reference   `json:"reference,omitzero"`
	Replaces   *UsedKey     `json:"replaces,omitzero"`
}

// A UUIDv7: new for each payment, and the same for its retries. It belongs to the paying account.
type IdempotencyKey = string

type LabelsChange struct {
	// All that the account is to have, and 8 at most. A name is up to 32 of `a-z`, `0-9`, `_`, `-` and `.`, and starts with a
	// letter. A value is at most 128 bytes in UTF-8.
	Labels map[string]string `json:"labels"`
	// The `version` of its labels, from a read. It is 0 for an account that has never had any.
	Version int64 `json:"version"`
}

// In seconds.
type Lifetime = int64

type Limit = int64

type ListedAccount struct {
	// The part of the balance that no open hold reserves.
	Available *int64 `json:"available,omitzero"`
	// The part of each pocket's balance that no open hold reserves. It comes with `pockets`.
	AvailableIn map[string]int64 `json:"available_in,omitzero"`
	// Left out, with all that follows but `key`, when a token without the `read` scope opens the account.
	Balance *int64 `json:"balance,omitzero"`
	// True once it has been closed, and left out until then. A closed account pays nothing, and is still credited.
	Closed   *bool  `json:"closed,omitzero"`
	Currency string `json:"currency"`
	// A frozen account pays only its open holds, and the sweep of a closing. It is still credited.
	Frozen *bool  `json:"frozen,omitzero"`
	ID     string `json:"id"`
	// The hash of the id, in 16 hex digits. The shard whose prefix it starts with owns the account.
	Key string `json:"key"`
	// The balance of each pocket, `main` included. Left out until one has been made, and from the answer to a freeze or a thaw.
	Pockets map[string]int64 `json:"pockets,omitzero"`
	// How many times the balance has changed.
	Sequence *int64 `json:"sequence,omitzero"`
	// How many times it has been frozen or thawed. The next such change must name this number.
	Version *int64            `json:"version,omitzero"`
	Labels  map[string]string `json:"labels"`
}

type OpenHolds struct {
	// Oldest first, each with the amount that it still reserves. One stays here for a moment after its `expires_at`, until it has been closed.
	Holds []Hold `json:"holds"`
}

type OpenedAccounts struct {
	// One for each of the other ids, in their order.
	Failures []OpeningFailure `json:"failures"`
	// How many of the ids are open with this currency, whichever request opened them.
	Open int64 `json:"open"`
}

type OpeningFailure struct {
	ID AccountId `json:"id"`
	// What `PUT /v1/accounts/{id}` would have answered.
	Problem Problem `json:"problem"`
}

type PastBalance struct {
	Account string `json:"account"`
	// After the account's newest entry that is dated before the time, or 0 if it has none.
	Balance  int64  `json:"balance"`
	Currency string `json:"currency"`
	// False for a reserve and the accounts that serve it, such as cashiers.
	Customer bool `json:"customer"`
	// Those that it has now.
	Labels map[string]string `json:"labels"`
	// That entry's sequence number, or 0.
	Sequence int64 `json:"sequence"`
}

// What became of a key. `held`: it opened a hold, which may have been closed since.
type PastStatus string

const (
	PastStatusCommitted PastStatus = "committed"
	PastStatusSettled   PastStatus = "settled"
	PastStatusRejected  PastStatus = "rejected"
	PastStatusHeld      PastStatus = "held"
)

type PastTransfer struct {
	// With `up_to`: the `amount` of the request.
	Asked *int64 `json:"asked,omitzero"`
	Cap   *Cap   `json:"cap,omitzero"`
	// If there were several. A lone one is shown as `cap`.
	Caps []Cap `json:"caps,omitzero"`
	// The key is that of a closing of the paying account.
	Closes *bool `json:"closes,omitzero"`
	// What each of the payee's pockets got. Left out if only `main` could have got any, or the token is told no balances.
	Credited map[string]int64 `json:"credited,omitzero"`
	Draw     []string         `json:"draw,omitzero"`
	// What each of the payer's pockets gave, with the fees. Left out if only `main` could have given, or the token is told no balances.
	Drawn map[string]int64 `json:"drawn,omitzero"`
	// The part of `drawn` that a capture took beyond its hold. A partial refund returns that first.
	Excess     map[string]int64 `json:"excess,omitzero"`
	IfSequence *int64           `json:"if_sequence,omitzero"`
	Into       *string          `json:"into,omitzero"`
	KeepRest   *bool            `json:"keep_rest,omitzero"`
	// With `up_to` and a cap: what the caps allowed beyond `amount`, and the payer's funds did not. Left out if that is 0.
	Owed    *int64 `json:"owed,omitzero"`
	Partial *bool  `json:"partial,omitzero"`
	// Just after a partial refund: how much of its payment could still be refunded.
	Refundable *int64 `json:"refundable,omitzero"`
	// The key of the hold that this one replaces.
	Replaces *string `json:"replaces,omitzero"`
	// With `keep_rest`: what the hold reserved just afterwards. At 0 it had ended.
	StillHeld *int64 `json:"still_held,omitzero"`
	UpTo      *bool  `json:"up_to,omitzero"`
	// If the key is a hold's own: the lifetime that was asked for.
	ExpiresInS *int64 `json:"expires_in_s,omitzero"`
	// The payer was also debited for these. A payee's entry does not show them.
	Fees []Fee `json:"fees,omitzero"`
	// The key of the hold that it captures, or that an event is about. A payee's entry does not show it.
	Hold      *string `json:"hold,omitzero"`
	Reference *string `json:"reference,omitzero"`
	// The key of the payment that this refunds.
	RefundOf *string `json:"refund_of,omitzero"`
	// The last 8 digits of the id of the token that asked. It is in the payer's entries, events, look-ups and searches, and not in
	// the answer to a transfer. Left out if the nodes' secret asked, a salvage has rebuilt the debit, or it is from before format 6.
	Token  *string `json:"token,omitzero"`
	Amount int64   `json:"amount"`
	// The payer's balance and sequence number just after the debit or the closing, if there was one. The balance is
	// null too unless the token has the scope `balance`, `read` or `freeze`.
	Balance  *int64         `json:"balance,omitzero"`
	Code     *RejectionCode `json:"code,omitzero"`
	From     string         `json:"from"`
	ID       string         `json:"id"`
	Sequence *int64         `json:"sequence,omitzero"`
	Status   PastStatus     `json:"status"`
	Time     string         `json:"time"`
	To       string         `json:"to"`
}

// An account's id, or `cashier:` and a currency's code for the cashier that tops up the payee.
type Payer = string

// A pocket that exists.
type Pocket struct {
	Account string `json:"account"`
	Name    string `json:"name"`
}

// One of an account's pockets. Every account has `main`.
type PocketName = string

// The bits that a shard's keys start with. The empty one is every key.
type Prefix = string

// An RFC 9457 problem.
type Problem struct {
	// With `insufficient_funds`, if the token has `read`: the payer's balance at the rejection, with what was held.
	Balance *int64 `json:"balance,omitzero"`
	Code    Code   `json:"code"`
	// With `events_lost`: it goes on from the same place, without the lost events.
	Cursor *string `json:"cursor,omitzero"`
	// For people: what is wrong, and what to do.
	Detail string `json:"detail"`
	// With `unknown_account`: which of the transfer's accounts does not exist.
	Field *string `json:"field,omitzero"`
	// If a batch of transfers is malformed or forbidden for the sake of some of them: their places in it, from 0.
	Places []int64 `json:"places,omitzero"`
	// With `cursor_lost`, if this ledger was restored from the cursor's.
	Rewind *Rewind `json:"rewind,omitzero"`
	// With `balance`: the payer's sequence number at that balance.
	Sequence *int64 `json:"sequence,omitzero"`
	Status   int64  `json:"status"`
	Title    string `json:"title"`
	Type     string `json:"type"`
}

// The caller's own text, of at most 64 bytes in UTF-8. Both accounts' entries show it.
type Reference = string

// The codes after which a key has not moved money, and never will.
type RejectionCode string

const (
	RejectionCodeInsufficientFunds    RejectionCode = "insufficient_funds"
	RejectionCodeUnknownAccount       RejectionCode = "unknown_account"
	RejectionCodeCurrencyMismatch     RejectionCode = "currency_mismatch"
	RejectionCodeAccountFrozen        RejectionCode = "account_frozen"
	RejectionCodeUnknownPayment       RejectionCode = "unknown_payment"
	RejectionCodeRefundExceedsPayment RejectionCode = "refund_exceeds_payment"
	RejectionCodeAlreadyRefunded      RejectionCode = "already_refunded"
	RejectionCodeHoldNotOpen          RejectionCode = "hold_not_open"
	RejectionCodeTooManyHolds         RejectionCode = "too_many_holds"
	RejectionCodeSequenceMismatch     RejectionCode = "sequence_mismatch"
	RejectionCodeCapExceeded          RejectionCode = "cap_exceeded"
	RejectionCodeCapPeriodOver        RejectionCode = "cap_period_over"
	RejectionCodeTooManyCaps          RejectionCode = "too_many_caps"
	RejectionCodeTooManyRefunds       RejectionCode = "too_many_refunds"
	RejectionCodeAccountClosed        RejectionCode = "account_closed"
	RejectionCodeHoldsOpen            RejectionCode = "holds_open"
	RejectionCodeUnknownPocket        RejectionCode = "unknown_pocket"
)

// What a consumer of the change feed must undo after a restore, and where it goes on.
type Rewind struct {
	// For events that were stored without their `era`. It may withdraw more.
	ByRange RewindByRange `json:"by_range"`
	// Only with `since`. It is that of `by_range`.
	Cursor *string `json:"cursor,omitzero"`
	// It withdraws no more than it must. An earlier version leaves it out.
	Exact *ExactRewind `json:"exact,omitzero"`
	// In RFC 3339, and only if one time does for every key: the events whose `time` is this or later are withdrawn.
	Since *string `json:"since,omitzero"`
}

// The same by dates alone.
type RewindByRange struct {
	// It gives what this ledger has in their place.
	Cursor string           `json:"cursor"`
	Ranges []WithdrawnRange `json:"ranges"`
}

// The rules that a transfer had, and what they made of it. A payee's entry shows only `credited`.
type Rules struct {
	// With `up_to`: the `amount` of the request.
	Asked *int64 `json:"asked,omitzero"`
	Cap   *Cap   `json:"cap,omitzero"`
	// If there were several. A lone one is shown as `cap`.
	Caps []Cap `json:"caps,omitzero"`
	// The key is that of a closing of the paying account.
	Closes *bool `json:"closes,omitzero"`
	// What each of the payee's pockets got. Left out if only `main` could have got any, or the token is told no balances.
	Credited map[string]int64 `json:"credited,omitzero"`
	Draw     []string         `json:"draw,omitzero"`
	// What each of the payer's pockets gave, with the fees. Left out if only `main` could have given, or the token is told no balances.
	Drawn map[string]int64 `json:"drawn,omitzero"`
	// The part of `drawn` that a capture took beyond its hold. A partial refund returns that first.
	Excess     map[string]int64 `json:"excess,omitzero"`
	IfSequence *int64           `json:"if_sequence,omitzero"`
	Into       *string          `json:"into,omitzero"`
	KeepRest   *bool            `json:"keep_rest,omitzero"`
	// With `up_to` and a cap: what the caps allowed beyond `amount`, and the payer's funds did not. Left out if that is 0.
	Owed    *int64 `json:"owed,omitzero"`
	Partial *bool  `json:"partial,omitzero"`
	// Just after a partial refund: how much of its payment could still be refunded.
	Refundable *int64 `json:"refundable,omitzero"`
	// The key of the hold that this one replaces.
	Replaces *string `json:"replaces,omitzero"`
	// With `keep_rest`: what the hold reserved just afterwards. At 0 it had ended.
	StillHeld *int64 `json:"still_held,omitzero"`
	UpTo      *bool  `json:"up_to,omitzero"`
}

// `read` is any balance, statement, audit or status. `open` is opening wallets, `pay` is paying from them, and
// `reserve` is paying from a reserve or a cashier. `freeze` is freezing and thawing accounts. `feed` is the change feed.
// `admin` is everything.
type Scope string

const (
	ScopeRead    Scope = "read"
	ScopeOpen    Scope = "open"
	ScopePay     Scope = "pay"
	ScopeReserve Scope = "reserve"
	ScopeBalance Scope = "balance"
	ScopeFreeze  Scope = "freeze"
	ScopeFeed    Scope = "feed"
	ScopeAdmin   Scope = "admin"
)

type Statement struct {
	// Newest first. None is left out, except by `since` and `until`.
	Entries []Entry `json:"entries"`
	// The `cursor` for the older entries, or null if there are none.
	Next *string `json:"next,omitzero"`
}

// The account is closed, for good. A retry is told the same `swept`.
type Sweep struct {
	// What each pocket gave. Left out if that was nothing, or the account had no pockets.
	Drawn map[string]int64 `json:"drawn,omitzero"`
	// The idempotency key.
	ID     string         `json:"id"`
	Status TransferStatus `json:"status"`
	// What the account had, all of which was paid to `sweep_to`. It may be 0.
	Swept int64 `json:"swept"`
}

// A transfer's optional parts. Those that it does not have are left out.
type Terms struct {
	// With `up_to`: the `amount` of the request.
	Asked *int64 `json:"asked,omitzero"`
	Cap   *Cap   `json:"cap,omitzero"`
	// If there were several. A lone one is shown as `cap`.
	Caps []Cap `json:"caps,omitzero"`
	// The key is that of a closing of the paying account.
	Closes *bool `json:"closes,omitzero"`
	// What each of the payee's pockets got. Left out if only `main` could have got any, or the token is told no balances.
	Credited map[string]int64 `json:"credited,omitzero"`
	Draw     []string         `json:"draw,omitzero"`
	// What each of the payer's pockets gave, with the fees. Left out if only `main` could have given, or the token is told no balances.
	Drawn map[string]int64 `json:"drawn,omitzero"`
	// The part of `drawn` that a capture took beyond its hold. A partial refund returns that first.
	Excess     map[string]int64 `json:"excess,omitzero"`
	IfSequence *int64           `json:"if_sequence,omitzero"`
	Into       *string          `json:"into,omitzero"`
	KeepRest   *bool            `json:"keep_rest,omitzero"`
	// With `up_to` and a cap: what the caps allowed beyond `amount`, and the payer's funds did not. Left out if that is 0.
	Owed    *int64 `json:"owed,omitzero"`
	Partial *bool  `json:"partial,omitzero"`
	// Just after a partial refund: how much of its payment could still be refunded.
	Refundable *int64 `json:"refundable,omitzero"`
	// The key of the hold that this one replaces.
	Replaces *string `json:"replaces,omitzero"`
	// With `keep_rest`: what the hold reserved just afterwards. At 0 it had ended.
	StillHeld *int64 `json:"still_held,omitzero"`
	UpTo      *bool  `json:"up_to,omitzero"`
	// If the key is a hold's own: the lifetime that was asked for.
	ExpiresInS *int64 `json:"expires_in_s,omitzero"`
	// The payer was also debited for these. A payee's entry does not show them.
	Fees []Fee `json:"fees,omitzero"`
	// The key of the hold that it captures, or that an event is about. A payee's entry does not show it.
	Hold      *string `json:"hold,omitzero"`
	Reference *string `json:"reference,omitzero"`
	// The key of the payment that this refunds.
	RefundOf *string `json:"refund_of,omitzero"`
	// The last 8 digits of the id of the token that asked. It is in the payer's entries, events, look-ups and searches, and not in
	// the answer to a transfer. Left out if the nodes' secret asked, a salvage has rebuilt the debit, or it is from before format 6.
	Token *string `json:"token,omitzero"`
}

type Time = string

type Token struct {
	Connections int64 `json:"connections"`
	// In RFC 3339. Left out if it lasts until it is revoked.
	ExpiresAt *string `json:"expires_at,omitzero"`
	// Names it, and is no secret. The outcomes that it asks for show the last 8 digits, as `token`.
	ID        string   `json:"id"`
	MaxAmount *int64   `json:"max_amount,omitzero"`
	Name      string   `json:"name"`
	Payees    []string `json:"payees,omitzero"`
	Payers    []string `json:"payers,omitzero"`
	Rate      *int64   `json:"rate,omitzero"`
	Revoked   bool     `json:"revoked"`
	Scopes    []string `json:"scopes"`
}

type TokenChange struct {
	Connections int64 `json:"connections"`
	// In RFC 3339. Left out if it lasts until it is revoked.
	ExpiresAt *string `json:"expires_at,omitzero"`
	// Names it, and is no secret. The outcomes that it asks for show the last 8 digits, as `token`.
	ID        string   `json:"id"`
	MaxAmount *int64   `json:"max_amount,omitzero"`
	Name      string   `json:"name"`
	Payees    []string `json:"payees,omitzero"`
	Payers    []string `json:"payers,omitzero"`
	Rate      *int64   `json:"rate,omitzero"`
	Revoked   bool     `json:"revoked"`
	Scopes    []string `json:"scopes"`
	// The secret of a token that has just been made. It cannot be shown again.
	Token *string `json:"token,omitzero"`
	// The change is in force on every node but these, which learn it when they next hear from another.
	Unconfirmed []string `json:"unconfirmed"`
}

type NewToken struct {
	// Open at once, at each node.
	Connections *int64  `json:"connections,omitzero"`
	ExpiresAt   *Time   `json:"expires_at,omitzero"`
	MaxAmount   *Amount `json:"max_amount,omitzero"`
	Name        string  `json:"name"`
	// The only accounts that it may pay, with a transfer or with a fee. Without this, any. Not for an admin.
	// Payers and payees are 100 at most in all.
	Payees *[]AccountId `json:"payees,omitzero"`
	// The only accounts that it may pay from, open, freeze or read. Without this, any. Not for an admin.
	Payers *[]AccountId `json:"payers,omitzero"`
	// Requests a second, at each node.
	Rate   *int64  `json:"rate,omitzero"`
	Scopes []Scope `json:"scopes"`
}

type Tokens struct {
	Tokens []Token `json:"tokens"`
}

type Total struct {
	// Whether the balances and what is in flight add up to the supply. If not, the ledger is at fault.
	Balanced bool `json:"balanced"`
	// The sum of every account, the reserve included.
	Balances int64  `json:"balances"`
	Code     string `json:"code"`
	// The part of `balances` that customers hold: all but the reserve, its cashiers and distributors, and the loss account.
	// With `in_flight`, it is the most that the bank must cover. Null until `pennyrail upgrade`.
	Customers *int64 `json:"customers,omitzero"`
	// Debited, and not yet credited.
	InFlight int64 `json:"in_flight"`
	Supply   int64 `json:"supply"`
}

type Transfer struct {
	// With `up_to`: the `amount` of the request.
	Asked *int64 `json:"asked,omitzero"`
	Cap   *Cap   `json:"cap,omitzero"`
	// If there were several. A lone one is shown as `cap`.
	Caps []Cap `json:"caps,omitzero"`
	// The key is that of a closing of the paying account.
	Closes *bool `json:"closes,omitzero"`
	// What each of the payee's pockets got. Left out if only `main` could have got any, or the token is told no balances.
	Credited map[string]int64 `json:"credited,omitzero"`
	Draw     []string         `json:"draw,omitzero"`
	// What each of the payer's pockets gave, with the fees. Left out if only `main` could have given, or the token is told no balances.
	Drawn map[string]int64 `json:"drawn,omitzero"`
	// The part of `drawn` that a capture took beyond its hold. A partial refund returns that first.
	Excess     map[string]int64 `json:"excess,omitzero"`
	IfSequence *int64           `json:"if_sequence,omitzero"`
	Into       *string          `json:"into,omitzero"`
	KeepRest   *bool            `json:"keep_rest,omitzero"`
	// With `up_to` and a cap: what the caps allowed beyond `amount`, and the payer's funds did not. Left out if that is 0.
	Owed    *int64 `json:"owed,omitzero"`
	Partial *bool  `json:"partial,omitzero"`
	// Just after a partial refund: how much of its payment could still be refunded.
	Refundable *int64 `json:"refundable,omitzero"`
	// The key of the hold that this one replaces.
	Replaces *string `json:"replaces,omitzero"`
	// With `keep_rest`: what the hold reserved just afterwards. At 0 it had ended.
	StillHeld *int64 `json:"still_held,omitzero"`
	UpTo      *bool  `json:"up_to,omitzero"`
	// If the key is a hold's own: the lifetime that was asked for.
	ExpiresInS *int64 `json:"expires_in_s,omitzero"`
	// The payer was also debited for these. A payee's entry does not show them.
	Fees []Fee `json:"fees,omitzero"`
	// The key of the hold that it captures, or that an event is about. A payee's entry does not show it.
	Hold      *string `json:"hold,omitzero"`
	Reference *string `json:"reference,omitzero"`
	// The key of the payment that this refunds.
	RefundOf *string `json:"refund_of,omitzero"`
	// The last 8 digits of the id of the token that asked. It is in the payer's entries, events, look-ups and searches, and not in
	// the answer to a transfer. Left out if the nodes' secret asked, a salvage has rebuilt the debit, or it is from before format 6.
	Token *string `json:"token,omitzero"`
	// What the payee was paid. With `up_to`, that may be less than was asked.
	Amount int64 `json:"amount"`
	// The payer's balance just after the debit. Left out unless the token has the scope `balance`, `read` or `freeze`.
	Balance *int64 `json:"balance,omitzero"`
	From    string `json:"from"`
	// The idempotency key.
	ID string `json:"id"`
	// The payer's sequence number just after the debit.
	Sequence int64          `json:"sequence"`
	Status   TransferStatus `json:"status"`
	To       string         `json:"to"`
}

type NewTransfer struct {
	Amount Amount `json:"amount"`
	Cap    *Cap   `json:"cap,omitzero"`
	// In place of `cap`: several that all apply, such as a day's and a week's. Each has a name of its own.
	Caps []Cap `json:"caps,omitzero"`
	// The payer's pockets to take from, in order. One that it lacks gives nothing. The default is `main` alone.
	Draw []PocketName `json:"draw,omitzero"`
	// Further payees. The payer is debited for `amount` and every fee, or for nothing.
	Fees []NewFee `json:"fees,omitzero"`
	From Payer    `json:"from"`
	Hold *UsedKey `json:"hold,omitzero"`
	// Pay only if this is the payer's `sequence`.
	IfSequence *int64      `json:"if_sequence,omitzero"`
	Into       *PocketName `json:"into,omitzero"`
	// With `hold`: the hold stays open for whatever this transfer leaves of it.
	KeepRest *bool `json:"keep_rest,omitzero"`
	// With `refund_of`: the payment may have many such refunds, up to its amount in all.
	Partial   *bool      `json:"partial,omitzero"`
	Reference *Reference `json:"reference,omitzero"`
	RefundOf  *UsedKey   `json:"refund_of,omitzero"`
	To        AccountId  `json:"to"`
	// Pay as much of `amount` as the available funds and the cap allow. Fees are paid in full.
	UpTo *bool `json:"up_to,omitzero"`
	Wait *Wait `json:"wait,omitzero"`
}

// `committed`: the payer is debited and the credit is certain. `settled`: the credit was seen to arrive.
type TransferStatus string

const (
	TransferStatusCommitted TransferStatus = "committed"
	TransferStatusSettled   TransferStatus = "settled"
)

// The part of the history that a search has not covered.
type Unsearched struct {
	// Why, and what to do.
	Detail string `json:"detail"`
	// In RFC 3339. Everything from this time on was searched.
	Until string `json:"until"`
}

// The idempotency key of an earlier transfer or hold. One that an earlier build took may be a UUID of any version.
type UsedKey = string

// `committed` answers once the payer is debited. `settled`, the default, waits up to 1 s more for the credit.
type Wait string

const (
	WaitCommitted Wait = "committed"
	WaitSettled   Wait = "settled"
)

// Drop or undo the events from `since` on whose `key` is from `first` to `last`.
type WithdrawnRange struct {
	First string `json:"first"`
	Last  string `json:"last"`
	Since string `json:"since"`
}

var statuses = map[Code]int{
	"invalid_request":        400,
	"invalid_batch":          400,
	"unauthorized":           401,
	"forbidden":              403,
	"account_not_found":      404,
	"transfer_not_found":     404,
	"hold_not_found":         404,
	"token_not_found":        404,
	"node_not_found":         404,
	"not_found":              404,
	"method_not_allowed":     405,
	"body_incomplete":        408,
	"conflict":               409,
	"id_in_future":           409,
	"version_mismatch":       409,
	"cursor_lost":            410,
	"events_lost":            410,
	"body_too_large":         413,
	"insufficient_funds":     422,
	"unknown_account":        422,
	"currency_mismatch":      422,
	"account_frozen":         422,
	"unknown_payment":        422,
	"refund_exceeds_payment": 422,
	"already_refunded":       422,
	"hold_not_open":          422,
	"too_many_holds":         422,
	"sequence_mismatch":      422,
	"cap_exceeded":           422,
	"cap_period_over":        422,
	"too_many_caps":          422,
	"too_many_refunds":       422,
	"account_closed":         422,
	"holds_open":             422,
	"unknown_pocket":         422,
	"idempotency_conflict":   422,
	"unknown_currency":       422,
	"version_required":       428,
	"over_limit":             429,
	"outcome_unknown":        503,
	"unavailable":            503,
	"out_of_memory":          507,
}

var rejections = []Code{
	"insufficient_funds",
	"unknown_account",
	"currency_mismatch",
	"account_frozen",
	"unknown_payment",
	"refund_exceeds_payment",
	"already_refunded",
	"hold_not_open",
	"too_many_holds",
	"sequence_mismatch",
	"cap_exceeded",
	"cap_period_over",
	"too_many_caps",
	"too_many_refunds",
	"account_closed",
	"holds_open",
	"unknown_pocket",
}

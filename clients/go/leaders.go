package pennyrail

import (
	"fmt"
	"maps"
	"math/big"
	"regexp"
	"strings"
)

// The ids whose keys are plain to see. A reserve's and a cashier's are not, so their calls are relayed.
const plainAccount = `(?:[0-9]{1,39}|[0-9a-fA-F]{8}(?:-[0-9a-fA-F]{4}){3}-[0-9a-fA-F]{12})`

var isPlainAccount = regexp.MustCompile("^" + plainAccount + "$").MatchString

// leaders has a node's id for each prefix of bits, as far as answers have said. A wrong one costs a relayed call, whose answer mends it.
// A leader that fails a call is forgotten, since its successor's own answers name no leader.
type leaders map[string]string

func (l leaders) learn(prefix, id string) {
	maps.DeleteFunc(l, func(other, _ string) bool { return strings.HasPrefix(other, prefix) })
	l[prefix] = id
}

func (l leaders) prefixOf(account string) (string, bool) {
	if len(l) == 0 || !isPlainAccount(account) {
		return "", false
	}
	bits := fmt.Sprintf("%064b", keyOf(account))
	for depth := len(bits); depth >= 0; depth-- {
		if _, isKnown := l[bits[:depth]]; isKnown {
			return bits[:depth], true
		}
	}
	return "", false
}

func keyOf(account string) uint64 {
	base := 10
	if strings.Contains(account, "-") {
		base = 16
	}
	number, _ := new(big.Int).SetString(strings.ReplaceAll(account, "-", ""), base)
	low := number.Uint64()
	return mix(mix(number.Rsh(number, 64).Uint64()) ^ low)
}

// mix is one step of SplitMix64.
func mix(word uint64) uint64 {
	word += 0x9e3779b97f4a7c15
	word = (word ^ word>>30) * 0xbf58476d1ce4e5b9
	word = (word ^ word>>27) * 0x94d049bb133111eb
	return word ^ word>>31
}

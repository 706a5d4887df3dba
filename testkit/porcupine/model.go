package main

import (
	"hash/maphash"
	"strings"

	"github.com/anishathalye/porcupine"
)

// The whole database is one object and each transaction one operation on it, so that
// linearizability of the object is strict serializability of the transactions.
type database struct {
	// A record's writer, or a balance. Absent records and empty accounts are left out.
	values map[string]int64
	// Whether the final values have been read.
	closed bool
}

type transaction struct {
	id, member int64
	operations []operation
	reads      map[string]*int64
	// It may never have taken effect, which the model shows as running after the final read.
	unknown bool
	final   bool
}

type operation struct {
	name, key string
	number    int64
}

func model(loaded []string) porcupine.Model {
	seed := maphash.MakeSeed()
	return porcupine.Model{
		Partition: partition,
		Init: func() any {
			values := map[string]int64{}
			for _, key := range loaded {
				values[key] = 0
			}
			return database{values: values}
		},
		Step: func(state, input, _ any) (bool, any) {
			return state.(database).step(input.(transaction))
		},
		Equal: func(a, b any) bool {
			left, right := a.(database), b.(database)
			return left.closed == right.closed && equal(left.values, right.values)
		},
		Hash: func(state any) (hash uint64) {
			for key, value := range state.(database).values {
				hash ^= maphash.String(seed, key) * uint64(2*value+1)
			}
			return hash
		},
	}
}

func (before database) step(transaction transaction) (bool, database) {
	if before.closed {
		return transaction.unknown, before
	}
	for key, seen := range transaction.reads {
		if !before.holds(key, seen) {
			return false, before
		}
	}
	after := database{values: clone(before.values), closed: transaction.final}
	var sum int64
	for _, operation := range transaction.operations {
		switch operation.name {
		case "put", "update":
			_, taken := before.values[operation.key]
			if isAccount(operation.key) || taken && strings.HasPrefix(operation.key, "once/") {
				return false, before
			}
			after.values[operation.key] = transaction.id
		case "add":
			owned := strings.HasPrefix(operation.key, accountsOf(transaction.member))
			if !isAccount(operation.key) || operation.number < 0 && !owned {
				return false, before
			}
			sum += operation.number
			after.add(operation.key, operation.number)
		}
	}
	return sum == 0, after
}

func (database database) holds(key string, seen *int64) bool {
	value, present := database.values[key]
	if seen == nil {
		return !present
	}
	return *seen == value && (present || isAccount(key))
}

func (database database) add(key string, amount int64) {
	database.values[key] += amount
	if database.values[key] == 0 {
		delete(database.values, key)
	}
}

func isAccount(key string) bool {
	return strings.HasPrefix(key, "acct/")
}

// The package maps has these two, but only from Go 1.21, and Debian 12 has 1.19.

func clone(values map[string]int64) map[string]int64 {
	copied := make(map[string]int64, len(values))
	for key, value := range values {
		copied[key] = value
	}
	return copied
}

func equal(left, right map[string]int64) bool {
	if len(left) != len(right) {
		return false
	}
	for key, value := range left {
		if other, present := right[key]; !present || other != value {
			return false
		}
	}
	return true
}

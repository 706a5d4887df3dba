package main

import "github.com/anishathalye/porcupine"

// partition splits a history into groups that share no key. Linearizability is local, so each
// group can be searched alone, with its own share of the final read.
func partition(history []porcupine.Operation) [][]porcupine.Operation {
	final, transactions := history[0], history[1:]
	parents := map[string]string{}
	group := func(key string) string {
		for parents[key] != "" {
			key = parents[key]
		}
		return key
	}
	groupOf := func(item porcupine.Operation) string {
		operations := item.Input.(transaction).operations
		if len(operations) == 0 {
			return ""
		}
		return group(operations[0].key)
	}
	for _, item := range transactions {
		first := groupOf(item)
		for _, operation := range item.Input.(transaction).operations {
			if other := group(operation.key); other != first {
				parents[other] = first
			}
		}
	}

	var groups [][]porcupine.Operation
	places := map[string]int{}
	place := func(name string) int {
		if _, known := places[name]; !known {
			share := final
			share.Input = transaction{final: true, reads: map[string]*int64{}}
			places[name] = len(groups)
			groups = append(groups, []porcupine.Operation{share})
		}
		return places[name]
	}
	for key, value := range final.Input.(transaction).reads {
		index := place(group(key))
		groups[index][0].Input.(transaction).reads[key] = value
	}
	for _, item := range transactions {
		index := place(groupOf(item))
		groups[index] = append(groups[index], item)
	}
	return groups
}

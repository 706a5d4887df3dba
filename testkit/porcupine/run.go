package main

import (
	"encoding/json"
	"fmt"
	"math"
	"os"

	"github.com/anishathalye/porcupine"
)

// A line of a trace or of a history.
type line struct {
	Load    string
	ID      int64
	Member  int64
	Steps   [][]operation
	StartUs int64 `json:"start_us"`
	EndUs   int64 `json:"end_us"`
	Outcome string
	Reads   map[string]*int64
	Final   string
	Value   *int64
}

func (operation *operation) UnmarshalJSON(text []byte) error {
	return json.Unmarshal(text, &[]any{&operation.name, &operation.key, &operation.number})
}

type run struct {
	loaded  []string
	asked   map[int64]line
	history []line
}

func readRun(tracePath, historyPath string) (run, error) {
	run := run{asked: map[int64]line{}}
	trace, err := readLines(tracePath)
	if err != nil {
		return run, err
	}
	for _, line := range trace {
		if line.Load != "" {
			run.loaded = append(run.loaded, line.Load)
		} else {
			run.asked[line.ID] = line
		}
	}
	run.history, err = readLines(historyPath)
	return run, err
}

func readLines(path string) ([]line, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var lines []line
	for decoder := json.NewDecoder(file); decoder.More(); {
		var next line
		if err := decoder.Decode(&next); err != nil {
			return nil, fmt.Errorf("%s, line %d: %w", path, len(lines)+1, err)
		}
		lines = append(lines, next)
	}
	return lines, nil
}

// The final read comes first in the list.
// Aborted and denied transactions are left out, so nothing explains a trace of them in a read.
func (run run) operations() []porcupine.Operation {
	const afterAll = math.MaxInt64 - 1
	final := transaction{final: true, reads: map[string]*int64{}}
	operations := []porcupine.Operation{{Input: final, Call: afterAll, Return: afterAll}}
	for _, line := range run.history {
		if line.Final != "" {
			final.reads[line.Final] = line.Value
		}
		if line.Outcome != "saved" && line.Outcome != "unknown" {
			continue
		}
		asked := run.asked[line.ID]
		input := transaction{
			id:      line.ID,
			member:  asked.Member,
			reads:   line.Reads,
			unknown: line.Outcome == "unknown",
		}
		for _, step := range asked.Steps {
			input.operations = append(input.operations, step...)
		}
		operation := porcupine.Operation{Input: input, Call: line.StartUs, Return: line.EndUs}
		if input.unknown {
			operation.Return = afterAll + 1
		}
		operations = append(operations, operation)
	}
	return operations
}

func accountsOf(member int64) string {
	return fmt.Sprintf("acct/m%d/", member)
}

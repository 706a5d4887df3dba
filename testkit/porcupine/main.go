// Command porcupine asks github.com/anishathalye/porcupine whether a history is strictly
// serializable. It parses the trace and the history itself, and shares no code with Ledgerline.
//
//	go run . TRACE HISTORY
//
// It prints Ok, Illegal, or Unknown (out of time), and exits with 0 only for Ok. The search is
// exponential in the number of overlapping transactions that are linked by their keys, so it
// suits small histories.
package main

import (
	"fmt"
	"os"
	"time"

	"github.com/anishathalye/porcupine"
)

const patience = 5 * time.Minute

func main() {
	if len(os.Args) != 3 {
		fmt.Fprintln(os.Stderr, "usage: porcupine TRACE HISTORY")
		os.Exit(2)
	}
	run, err := readRun(os.Args[1], os.Args[2])
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(2)
	}
	result := porcupine.CheckOperationsTimeout(model(run.loaded), run.operations(), patience)
	fmt.Println(result)
	if result != porcupine.Ok {
		os.Exit(1)
	}
}

# Reading and writing X12

**The problem.** US claims travel as 837 files, from billing systems that differ in every way that the standard allows, and in some that it does not.

**No library served.** We looked at three crates.

| | |
|---|---|
| `x12-types` 0.12 | It is kept up, and has types for the 837. But its segment parser has `*` and `~` written into it, and a set parses as a whole |
| `edi` 0.4 | It knows envelopes only, and parses a document as a whole |
| `x12-stream-parser` 0.1 | It has had one release, and only splits segments, which is the smallest part of the work |

The work is in carrying on after a fault and saying where it was. So the reader is ours, and pyx12 checks our samples and all that we write.

**A fault stops as little as it safely can.** A wrong `SE` rejects its set, since a file that was cut between two lines would otherwise bill part of a claim; a test
cuts a file at every byte. A missing `GE` or `IEA` rejects nothing, because the sets before it are whole, and sending the file again is safe. We check only what bears on who pays how
much. To validate the whole guide would reject claims that can be priced, for the sake of segments that only pass through.

**What makes two claims the same.** Control numbers change with each export, so they cannot prevent double billing. An original is known by its payer and `CLM01`.
A replacement is harder. Known by its content alone, a claim could never be changed back to what it once was. Not known at all, an old file that is sent again would undo a newer
correction. So it is known by its content and its set's `BHT` and control numbers, and is also a repeat if it says what the latest version says. That leaves one case: an old correction
that is exported anew, after a newer one. It is then a new correction, which returns the money first, so still nothing is paid twice. An entry that was rejected or interrupted
needs more than that: see [bug 19](bugs/19-resent-files.md).

**The 835 cannot fail to balance**, because its writer takes only charges and adjustments, and works out every total. It is made from the ledger and is not stored, so the hospital
need not trust the insurer's copy. A void has already moved money back, so a plain reversal would take it twice, and could make the payment negative. A `PLB` offsets it.

**What the checks found.**

- One `HL` with a wrong parent made us forget the billing provider, and so rejected every later claim too. Links are now checked for each claim.
- We wrote a `PLB` for each reversal. pyx12 refuses a second one, so there is one, for the total.
- We tried the 28 samples in the tests of `x12-types`, which we had not seen. 17 are of other guides or are not whole files, and were refused as such. Of the other 11, with 13 claims,
  8 claims went in. Two reused a `CLM01` of another sample, one had a wrong total, and one had no member id. The last had a subscriber born in the year 1111, which we had no
  need to read, and no longer do. pyx12 accepted the 999s and the 835s, whose total was the account's balance.

**Fuzzing.** Two minutes of libFuzzer found nothing in 1.1 million inputs for X12, nor in 2.1 million for FHIR and the records of claims. The short parsers
around them were left out at first, and blind mutations found two faults there at once: `clam/r0/…`, or any other table's name, passed for a claim's
key, and `+` passed for $0.00. Those of names, reasons, directories, lines and FHIR searches are now fuzzed on every test run.

**Speed.** 5,000 claims for 200 patients took 1.4 s on a busy machine with two shards, and 0.8 s when sent again. One patient's claims go in order, and others side by side.

Later, a file's originals to one insurer came to share a transaction (`harbor/src/bulk/filing.rs`). Any other bill has its own, and waits for
those before it that have its patient or one of its names. Measured with 12 replicas and the client on 4 cores of a machine at a load of
25 to 35, before the commit protocol of verdicts, and with no liar:

| File | One by one | Grouped |
|---|---|---|
| 10,000 claims in 837s | 9.1 s, 9.3 s | 3.0 s, 3.0 s |
| 5,000, of which 5% are corrections | 8.9 s, 9.2 s | 2.9 s, 2.7 s |
| FHIR | 1,000 in 9.0 s, 8.7 s | 5,000 in 1.8 s, 1.9 s |

The two columns were not run alternately, so they are rough. Creating originals without reading their keys first was: 10,000 claims took
4.3, 4.0 and 4.3 s with the reads, and 2.9, 2.7 and 2.6 s without. That is about 3,700 a second, and **the aim of 10,000 was missed.** They
take about 8 core-seconds, 5.5 of them in the replicas, and the profile is flat. `import` is as it was: it promises that nothing after a
wrong line is saved, which needs order.

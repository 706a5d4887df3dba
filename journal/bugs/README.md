# The bugs

One page for each bug that was found at 213b7f9 or since: how it showed, what caused it, how it was fixed, and which test shows it.
Those that are **open**, in whole or in part, are among [the known issues](../../docs/reference/known-issues.md), and each has a test that is expected to fail.
What had only been admitted or glimpsed has [a page of verdicts](verdicts.md). [What the fixes cost](cost.md) has one too.

## Lost data, forged values and wrong answers

- [1. One member could forge a value by lending its backup](01-lent-backup.md)
- [2. Five empty folders founded a shard afresh](02-empty-folders.md)
- [3. Three replicas that started before their volumes were mounted killed the shard](03-unmounted-volumes.md)
- [4. A client believed a replica that had been replaced](04-old-charter-file.md)
- [5. A batched call did not list what the calls before it wrote](05-batch-misses-index.md)
- [6. `AlreadyExists` was said of a free key](06-free-key-called-taken.md)
- [7. A true repeat was called `KeyReused`](07-repeat-called-reused.md)
- [8. A feed from "now" missed changes](08-feed-from-now.md)
- [9. Ctrl-C lost an item of a Python feed](09-interrupted-feed.md)
- [10. After an amendment, an old charter file gave wrong answers](10-denied-by-old-charter.md)
- [11. A closed pipe made any command exit with 0](11-closed-pipe.md)
- [12. `not exists` was true of a record whose key is unknown](12-unknown-key.md)
- [13. A transfer between regional accounts named the patient in other regions](13-regional-accounts.md)
- [14. A code with a comma got another code's price](14-comma-in-a-code.md)
- [15. The runbook for a lost shard could not reload a claim](15-lost-shard.md)
- [16. A backup of a store that had not moved was a success](16-old-backup.md)
- [17. `--keep` replaced a receipt, and `watch` did not sync its cursor](17-kept-files.md)

## Wrong money

- [18. A claim was paid after its plan had ended](18-ended-plan.md)
- [19. A file that is sent again voids a paid claim, or undoes a newer correction](19-resent-files.md)
- [20. A secondary FHIR Claim was paid in full by both plans](20-secondary-fhir-claim.md)
- [21. A secondary 837 was paid what the hospital had written off](21-secondary-837.md)
- [22. FHIR Claims are acknowledged and not saved](22-acknowledged-claims.md)
- [23. One FHIR Claim is billed twice](23-billed-twice.md)
- [24. A void takes another claim than the one that it names](24-wrong-void.md)
- [25. Two insurers' members are taken for one patient](25-member-ids.md)
- [26. An 835 gives different claims one account number](26-account-numbers.md)
- [27. Minutes are priced as units](27-minutes.md)
- [28. A hospital's document misled the insurer](28-misleading-documents.md)
- [29. A correction after a renewal doubled the deductible](29-deductible-after-renewal.md)
- [30. Once enough claims had changed, a period's 835 could not be written](30-remittance-volume.md)
- [31. One insurer stops a hospital's claims to all the others](31-one-insurer-stops-a-file.md)
- [32. One planted Claim broke an insurer's search for good](32-planted-claim.md)
- [33. A void panicked on a stale read](33-void-panic.md)
- [34. Smaller faults in searches, the mirror, links and payees](34-smaller-billing-faults.md)

## A shard stops

- [35. A decision that one honest replica had heard of was never finished](35-lone-witness.md)
- [36. Two stale disks and a restart deadlocked a shard](36-two-stale-disks.md)
- [37. Ties stopped the seals, and the way out could reverse a commit](37-ties.md)
- [38. Rotating a healthy replica's key beside a liar stopped the seals](38-replacement-beside-a-liar.md)
- [39. One restart during a rotation stopped the shard](39-restart-during-a-rotation.md)
- [40. Large undecided transactions kept a wiped replica from rejoining](40-large-hand-overs.md)
- [41. A replica whose pages took over a second never caught up](41-slow-pages.md)
- [42. A replica said that it served before it counted again](42-ready-too-soon.md)
- [43. Clocks that were briefly ahead stopped all writes](43-clocks-ahead.md)
- [44. Keys stayed held for 19 s after a quorum was back](44-views-after-an-outage.md)
- [45. While seals were held up, one member could fill memory, and each late vote read all that was spilled](45-held-up-seals.md)
- [46. One flipped bit in the manifest hung every start](46-damaged-manifest.md)
- [47. Memory grew with the keys, and held-up seals filled the disk](47-memory-and-disk.md)
- [48. A long chain of charters stalled every replica at each change](48-long-chain.md)

## One party stalls the others

- [49. Any member could stop another from paying, or from reading its balance](49-hidden-credits.md) (**open**)
- [50. A member could stop a shard with small parts that wait for each other](50-parts-that-wait.md)
- [51. A hospital could stop a shard with parts whose rules are slow to check](51-slow-rules.md)
- [52. A member could stop a shard with scans](52-scans.md)
- [53. Liars stopped any client or shard with replies that no one asked for](53-unasked-replies.md)
- [54. One liar made its peers hold memory without bound](54-long-paths.md)
- [55. One liar hung `status`, `/metrics`, the gateway, and the signing of its own replacement](55-padded-health.md)
- [56. A member that could only read a key kept it from being written](56-reader-splits-its-acks.md)
- [57. Beside four replicas, a wrong clock was not corrected](57-clock-beside-four.md)
- [58. A step of a clock hung calls, or made them conflict](58-clock-steps.md)
- [59. Work that was charged to no one](59-work-for-no-one.md)
- [60. Members that sat on unfinished frames got honest ones cut off](60-unfinished-frames.md)
- [61. A key's writer could keep it from being read, and left no trace](61-reserved-for-ever.md)
- [62. A lookup made a healthy shard seem to have no quorum](62-lookup-marks-replicas-out.md)
- [63. One long key stopped a listing for good](63-long-key-stops-listing.md)
- [64. At a real round trip, calls that only read a much-read record fail](64-much-read-record.md) (**open**)
- [65. Stallers on skewed keys fail up to a tenth of honest calls](65-stallers-on-skewed-keys.md) (**open**)
- [66. Calls were refused, or ended as unknown, beside five working replicas](66-shed-after-outage.md)
- [67. Clients went on dialling a replaced seat's old addresses](67-old-addresses.md)

## The gateway, and the operator's tools

- [68. A caller kept its transaction out of the access log by hanging up](68-unlogged-transactions.md)
- [69. A caller with no token held up every request for 10 s](69-strangers-starve-callers.md) (what is left is a stated limit)
- [70. An expired or scopeless token kept every connection and feed, and filled the log's disk](70-dead-tokens.md)
- [71. `charter diff` hid a change to a rule, and passed terminal escapes](71-charter-diff.md)
- [72. A replaced liar hid later liars, and its own alert never ended](72-replaced-liars-evidence.md)
- [73. A backup into an existing folder was readable by everyone](73-private-folders.md)
- [74. A request of 16 KB held 390 MB of the gateway](74-unbounded-answers.md)
- [75. One liar made `audit` take a day](75-slow-audit.md)
- [76. `parts` show records to a token that may not read](76-parts-show-records.md)
- [77. The service unit could not follow the runbooks](77-service-unit.md)

## Tests that misled

- [78. The check of the promises failed beside other work](78-refused-after-a-stall.md)
- [79. Two tests of attacks no longer attacked](79-attacks-that-did-not-attack.md)
- [80. The documented sweep of the simulator failed](80-sweep-that-failed.md)
- [81. The simulator and the model excused what they should have found](81-excuses-that-hid-bugs.md)
- [82. The test of regions failed now and then](82-markers-in-the-log.md)

## Found while the others were being fixed

- [83. A disk that is under a second old passed as current](83-disk-under-a-second-old.md)
- [84. A liar beside an altered row could mislead a copier](84-misled-copier.md)
- [85. Lost disks during a rotation could stop a shard for good](85-lost-disks-in-a-rotation.md)
- [86. A member that was charged for one stall could not write a much-read record](86-overdrawn-writer.md)
- [87. A liar aborts the writes of a distant author that misses one replica](87-distant-author.md)
- [88. Readers that queued behind one attempt at a write held up the next](88-queued-readers.md)
- [89. A transaction that scanned a range and wrote in it was kept out by its own reservation](89-own-reservation.md)
- [90. One call could keep a whole queue of batched calls from being sent](90-batch-that-was-never-sent.md)
- [91. `backup check` passed a backup that its replica would throw away](91-backup-that-checks.md)
- [92. A reader can have adds wait for longer than was promised](92-open-pauses.md) (**open**)
- [93. A seed of the simulator failed by its own fault, and hid two planted bugs that nothing caught](93-digest-in-the-simulator.md)
- [94. A liar could make a copy take several times as long](94-liar-slows-a-copy.md)
- [95. An overload fed itself, and went on after its cause had ended](95-overload-that-feeds-itself.md)
- [96. A stock of old appeals kept a key from being written](96-stock-of-appeals.md)
- [97. One member could take every line, and other members' updates then failed](97-all-the-lines.md)
- [98. A liar beside one altered disk could mislead a client](98-altered-rows.md)
- [99. One member could crowd finishers and authors out of those that a replica answers](99-crowded-askers.md)
- [100. `watch --from 10m` skipped changes on a machine whose clock was ahead](100-watch-from-an-age.md)
- [101. Two rolling restarts within a minute ended a snapshot early](101-copies-end-snapshots.md)
- [102. A power cut took away an export that was said to be done](102-unsynced-export.md)
- [103. Members could keep a replica from catching up](103-members-ahead-of-pages.md)
- [104. A crowd that deserts the largest parts stalled a shard](104-largest-parts.md)
- [105. A liar could have a reader keep a stale total](105-total-taken-back.md)
- [106. A conflict was reported as a used-up budget](106-conflict-called-throttling.md)
- [107. A member that was overdrawn at only some replicas could be kept from writing](107-overdrawn-in-part.md)
- [108. Readers could overtake an overdrawn member's write again and again](108-overdrawn-and-overtaken.md)
- [109. A wait for a slot ended before its holder could](109-short-wait-for-a-slot.md)
- [110. On a busy machine, an audit could fail to check a sound replica](110-audit-set-back.md)
- [111. A busy shard refused large debits for most of each second](111-large-debits-on-a-busy-shard.md)
- [112. Connections that died silently were found dead one after another](112-silent-connections.md)
- [113. A denial was confirmed by answers that were older than its cause](113-denial-on-old-answers.md)
- [114. A liar and one replica that was behind could deny a read, or call a snapshot expired](114-refused-by-two.md)
- [115. A gateway's first request went by its machine's clock](115-gateways-first-request.md)
- [116. A debit at a change of its limit was called an overdraft](116-debit-at-a-change.md)
- [117. A feed whose caller was busy said that seals had stopped](117-false-stoppage.md)
- [118. A backup that was taken during a flush or a merge could not be restored](118-growing-files.md)
- [119. A copy that outlasted the retention period never ended](119-long-copies.md)
- [120. A failed restore spoiled the next](120-failed-restore.md)
- [121. A damaged copy of the chain of charters stopped a replica for good](121-damaged-chain.md)
- [122. A reference in a Bundle billed the wrong insurer or patient](122-references-in-a-bundle.md)
- [123. A dozen members and a liar could keep a change to the charter from committing](123-overtaken-change.md) (**open** in part)
- [124. A saved payment could end with the exit code of a failure](124-saved-and-failed.md)
- [125. A member and a liar could fill a replica's memory with parts that no one needed](125-spare-parts.md)
- [126. A token that may not read could spell out keys with a commit's scans](126-scans-without-read.md)
- [127. A full disk left half a line in the access log](127-half-a-line.md)
- [128. An export that spanned two snapshots said that it had one](128-export-of-two-moments.md)
- [129. A key that was given in place of the charter was printed and logged](129-key-in-an-error.md)
- [130. A snapshot that too few replicas hold ends early](130-snapshot-held-by-too-few.md) (**open**)
- [131. A crowd could have an honest member pay for its reading](131-charged-for-others.md)
- [132. Three members could keep another from the outcome of an old transaction](132-crowded-recalls.md)
- [133. Four slow replicas refuse calls on a member's own keys](133-own-keys-on-four.md)
- [134. An old key could be let go before all of its time had seals](134-gap-in-an-old-keys-time.md)
- [135. An old key could leave with one of the last two copies of its time](135-one-copy-after-an-old-key.md)
- [136. `/healthz` was not served while a restored store was checked](136-no-probe-after-a-restore.md)
- [137. An overload leaves a few outcomes unknown](137-unknown-in-an-overload.md) (**open**)
- [138. Over slow links, a crowd that deserts holds the seals back](138-seals-over-slow-links.md)
- [139. An old key could not decide what another shard logged](139-old-key-turned-away-elsewhere.md)
- [140. An old key was let go on a seal that was not yet synced](140-unsynced-last-seal.md)
- [141. A replica that spills a decided transaction never joins its view change](141-spilled-in-a-view-change.md)
- [142. A liar that splits rounds keeps a write out for over 2 s](142-split-rounds.md) (**open**)
- [143. One of four that has missed a commit refuses its readers](143-missed-by-one-of-four.md) (**open**)
- [144. A crowd can make the newest seal older than 4.5 s](144-seals-behind-a-flood.md) (**open**)
- [145. At 150 ms, readers that wait for each other can keep a write out for over 2 s](145-queued-readers-at-150-ms.md) (**open**)
- [146. A member can guess its way to another's header](146-guessed-headers.md)

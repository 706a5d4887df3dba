# The bugs

One page for each bug that was found at 213b7f9 or since: how it showed, what caused it, how it was fixed, and which test shows it.
Those that are **open**, in whole or in part, are [listed first](#open-bugs), and each has a test that is expected to fail,
apart from 1100 to 1104.
What had only been admitted or glimpsed has [a page of verdicts](verdicts.md). [What the fixes cost](cost.md) has one too.

## Open bugs

[The README](../../README.md#known-issues) repeats the wrong answers and the leaks, and those that a user is likely to meet.
[The checks of 49b5083f](../checks-of-49b5083f.md#what-is-left) list what is left of the bugs that count as fixed.

| wrong answers | bugs |
|---|---|
| Below level 4, a hospital that goes back to an older program after `claim upgrade` can be paid twice. The next run of that command lists the pair. | [741](741-claims-after-going-back.md) |
| If a reload's outline gives a new key to a member that was not frozen and has no keyring, its repeated requests can be saved twice. | [985](985-new-key-in-a-reload.md) |

| backups | bugs |
|---|---|
| Rot in a file that backups share can go unseen for a week, while `take` confirms backups that cannot be restored. | [640](640-damage-that-a-backup-knew-of.md) |

| leaks | bugs |
|---|---|
| If every disk is lost, and all backups are older than a freeze, a reload that lists the frozen key thaws it. | [475](475-reload-thaws-a-key.md) |
| Below level 3, a ruling's parts can name other hospitals' claims. | [585](585-deductible-names-hospitals.md) |

| replicas and shards that stop | bugs |
|---|---|
| A small disk can fill with the seals of empty epochs, as after days switched off. | [152](152-empty-seals.md), [370](370-seals-spend-the-reserve.md) |
| If another program fills a disk until the log has no room, that replica answers nothing until there is room. | [439](439-exit-on-a-filled-disk.md) |
| If three or four clocks are ahead for long, or during another fault, their shard stops until real time catches up. | [155](155-many-early-clocks.md) |
| A region that has had no write takes none after a restart, until an older shard answers. | [1054](1054-unused-region-waits-anew.md) |
| A split's child that has lost three disks before it begins cannot be revived until then. | [1102](1102-waiting-child-cannot-be-revived.md) |
| Two lost disks stop a shard if a replacement was forced while another replica was far behind. | [159](159-two-honest-disks.md) |
| One shard's outage can stop the others' seals, slow their restarts, and during a charter change stop their writes. | [161](161-outage-spreads.md), [329](329-slow-start-behind-held-up-seals.md) |

| calls that fail or are slow although there is a quorum | bugs |
|---|---|
| If a record gets more updates than it can take, reads of it may fail too. Below level 3, a few busy writers are enough. | [590](590-readers-of-a-full-record.md), [166](166-starved-reader.md) |
| On a starved machine, calls of a Python gather that update one record can end in `Conflict`. | [796](796-gather-conflicts-with-itself.md) |
| A shard that needs a slow fourth replica fails calls. | [1103](1103-slow-fourth-replica.md) |
| While seals are held up, scans and balances can fail after several replicas were cut off in turn. | [1100](1100-missed-commits-fail-scans.md) |
| A rolling restart ends every listing of a table. | [1101](1101-restart-ends-listings.md) |
| A page of an index can need more ranges than a transaction may scan. | [1104](1104-listing-takes-many-ranges.md) |
| A scan of a range that gets new records all the time may fail. | [680](680-scans-beside-inserts.md) |
| An overload can leave some outcomes unknown, and make seals late. | [137](137-unknown-in-an-overload.md), [144](144-seals-behind-a-flood.md), [553](553-late-seals-on-unequal-machines.md) |
| A few calls can be refused just after an overload, or below level 3 after a slow restart. | [566](566-shed-after-a-surge.md), [520](520-no-reports-below-level-3.md) |
| At 20 Mbit/s, small calls fail behind a large one, a scan of 2 MB can fail, and `submit` cannot save 1 MB. | [169](169-narrow-uplink.md), [170](170-narrow-downlink.md) |
| Debits of many prepaid accounts are not batched, and under an older charter an overdraft splits a batch. | [167](167-debits-go-alone.md), [230](230-denied-calls-cut-a-batch.md) |
| A transaction fails if it scans past tens of thousands of deletes that are not yet sealed. | [175](175-scan-with-no-place-to-resume.md) |
| With few replicas working, a snapshot can expire early and a read can abort. | [130](130-snapshot-held-by-too-few.md), [143](143-missed-by-one-of-four.md) |
| Hostile members can delay adds by 1.75 s, and make some calls on busy keys conflict. | [92](92-open-pauses.md), [64](64-much-read-record.md), [65](65-stallers-on-skewed-keys.md), [567](567-partial-stalls.md) |
| With a liar's help, they can block a write for over 2 s, or the reads of a busy balance. | [142](142-split-rounds.md), [49](49-hidden-credits.md) |
| Hostile members can block two rival charter changes that are both fully signed. Sign one at a time. | [123](123-overtaken-change.md) |
| After a reload, a client's first call with an idempotency key needs shards that it does not touch. | [399](399-keyed-calls-need-unrelated-shards.md) |
| Joined functions that share a key can time out if they await a read that was begun outside them. Await it first. | [298](298-piece-awaits-a-read-around-it.md) |
| A flood of connections that look like a caller's can keep that caller out of a gateway. | [69](69-strangers-starve-callers.md) |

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
- [541. A member that never read cost a replica a few times its bound](541-doubling-outbox.md)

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
- [69. A caller with no token held up every request for 10 s](69-strangers-starve-callers.md) (**open**)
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
- [145. At 150 ms, readers that wait for each other can keep a write out for over 2 s](145-queued-readers-at-150-ms.md)
- [146. A member can guess its way to another's header](146-guessed-headers.md)

## Found at 445b97c2 or since

- [147. `submit` called a part that came too late a conflict, even if it broke a rule](147-late-draft-called-a-conflict.md)
- [148. The test that kills mirrors kept them from ever catching up on a slow machine](148-mirror-test-outran-itself.md)
- [149. A call that runs out of time could name the wrong cause](149-wrong-cause.md)
- [150. The simulator attacked a region that had yet to open, and panicked](150-simulators-own-panic.md)
- [151. While seals are held up, an idle replica's log grows without end](151-log-grows-in-an-outage.md)
- [152. A shard that was switched off fills its disks with empty seals](152-empty-seals.md) (**open**)
- [153. A replica whose disk is over half full cannot take a full copy](153-copy-fills-the-disk.md)
- [154. Two replicas that booted with early clocks stopped the other four](154-two-early-clocks.md)
- [155. Five or six early clocks close the future, and the shard takes no write until it comes](155-many-early-clocks.md) (a limit, and **open** for three or four)
- [156. Four working replicas could wait for each other over a change to the charter](156-doubt-in-a-gap.md)
- [157. With short epochs and a slow flush, a replica can stay just too far behind to serve](157-four-epochs-behind.md)
- [158. If one of only four working replicas restarts, the shard waits for a fifth](158-one-of-four-restarts.md) (a limit)
- [159. A key replacement or a split can leave the data on two disks, from which no one may copy](159-two-honest-disks.md) (**open**)
- [160. One member can fill a shard's disks, and stop everyone's writes](160-one-member-fills-the-disks.md)
- [161. One shard's outage stops the others' seals, and during a change to the charter their writes](161-outage-spreads.md) (**open**)
- [162. One unreadable file makes a replica exit at every start](162-unreadable-file.md)
- [163. A damaged store on a volume of its own is never repaired](163-store-on-its-own-volume.md)
- [164. A replica that loses an empty marker file exits at every start](164-lost-marker.md)
- [165. After a long outage, outcomes and receipts expire before they can be had](165-pruned-as-an-outage-ends.md)
- [166. A few honest writers make a record unreadable](166-starved-reader.md) (**open** below level 3)
- [167. Calls that debit an account with a credit limit never shared a batch](167-debits-go-alone.md) (**open**)
- [168. Calls that each update two busy records often end as conflicts](168-two-busy-records.md) (a stated limit)
- [590. A record that is past its capacity can fail its readers](590-readers-of-a-full-record.md) (**open**)
- [591. One reader's priority on a wide range could waste two fifths of a shard](591-priority-on-a-wide-range.md)
- [592. A request for priority kept the memory of the keys that it was refused](592-memory-of-refused-keys.md)
- [593. Hostile writers with false ages gain by a reader's priority](593-false-ages-with-priority.md)
- [594. Slots cost a slow write in many shards several attempts](594-slow-writes-and-slots.md)
- [680. A scan can lose to inserts for all of its time](680-scans-beside-inserts.md) (**open**)
- [681. One slow update cost the readers of twenty records their slot](681-one-update-spoils-a-slot.md)
- [630. A gather of large calls could fail on a starved machine](630-large-gathers-on-a-starved-machine.md)
- [695. A gather failed if its own event loop was busy for three seconds](695-gather-and-a-busy-loop.md)
- [696. A client that had been stopped took that for an overload](696-a-stop-taken-for-an-overload.md)
- [169. A member on a narrow link could not save a large value, or many at once](169-narrow-uplink.md) (**open**)
- [170. A member on a narrow link could not read a large value](170-narrow-downlink.md) (**open**)
- [171. A client took any new delay for an overload, and refused calls](171-delay-taken-for-a-queue.md)
- [520. Below level 3, a new delay passes for a queue at first](520-no-reports-below-level-3.md) (**open**)
- [172. Python's calls to a healthy shard queued behind those to a shard that was down](172-one-queue-for-all-shards.md)
- [173. Just after every replica restarts, or at a split, calls can be shed or end as unknown](173-shed-after-a-restart.md)
- [174. A client whose clock had gained while it was idle got an unknown outcome](174-idle-clients-clock.md)
- [175. A scan that must pass over many rows fails, however often it is tried](175-scan-with-no-place-to-resume.md) (**open**)
- [176. A snapshot's scan or listing that needed over 5 s always failed](176-one-deadline-for-a-scan.md)
- [177. After a short stop, a replica whose link was a third full never catches up](177-copies-fill-the-link.md)
- [178. A replica that restarted before its new address was due listened there, and said that it was ready](178-address-not-yet-due.md)
- [179. A secondary plan's payment stood after the primary claim was corrected](179-secondary-outlives-primary.md)
- [180. An 837 that was held up for hours could undo a newer correction of another form](180-zoneless-time.md)
- [181. A secondary Claim that the first release stored could not be priced](181-stored-secondary-not-priced.md)
- [182. An 837 with a level missing was paid for the wrong patient, or to the wrong hospital](182-missing-hl.md)
- [183. A plan was paid as primary beside another primary, or as its own secondary](183-two-plans-in-one-place.md)
- [184. A FHIR void, correction or late charge was taken for something else](184-claim-purpose-ignored.md)
- [185. A Claim was paid by another insurer than its Coverage's](185-coverage-ignored.md)
- [186. An item was priced by its first code, or by a department's](186-first-code-wins.md)
- [187. Rooms were paid outside the plan or the stay, and a nursery got a stay denied](187-days-of-rooms.md)
- [188. An 835 posted money to another patient's account](188-wrong-account-in-835.md)
- [189. A refund was in no 835](189-refund-in-no-835.md)
- [190. An 835 broke four rules of its guide](190-835-guide.md)
- [191. One FHIR request of 4 MB made a gateway hold 1.7 GB](191-small-objects.md)
- [192. One hospital's documents stopped an insurer's run for every hospital](192-documents-stop-a-run.md)
- [193. A Claim's decimals were changed before it was stored](193-decimals-changed.md)
- [194. Minutes were paid as units, and a charge above its own details raised no doubt](194-minutes-paid-as-units.md)
- [195. Two bills of one account were paid for the same care](195-interim-bills-paid-twice.md)
- [196. A replacement or a void took back another claim's payment](196-entry-hits-another-claim.md)
- [197. A Claim that lost or changed its first identifier was paid twice](197-lost-identifier.md)
- [198. Two plans both paid one 837 claim as the primary](198-two-primaries.md)
- [199. Cancelling a replaced Claim voided its correction](199-cancelled-version.md)
- [200. An old file undid a newer correction of another form](200-old-file-across-forms.md)
- [201. The time of loading passed for that of a claim](201-time-of-loading.md)
- [202. A ruling backdated the renewal in its own transaction](202-renewal-backdated.md)
- [203. A correction by hand lost its claim's dates](203-undated-correction.md)
- [204. A ruling that rested on a guess was saved before its doubt was shown](204-guess-saved.md)
- [205. An offer that a temporary one had ended came back](205-offer-comes-back.md)
- [206. Repeating an enrolment took the deductible twice](206-repeated-enrolment.md)
- [207. A claim that was voided and billed anew escaped the deductible](207-void-keeps-deductible.md)
- [208. At the credit limit, a run paid newer claims before older ones](208-newest-paid-first.md)
- [209. A link left out the lines that were denied as the patient's](209-link-leaves-out-denials.md)
- [210. Two rules of the tables were weaker than the manual](210-two-rules-too-weak.md)
- [211. A client that lacked a key for naming records made up another](211-made-up-keys.md)
- [212. After a reload, a later key file passed for the first](212-first-key-after-a-reload.md)
- [213. A lost keyring took a hospital's pseudonyms with it](213-pseudonyms-under-a-lost-key.md)
- [214. An erasure destroyed other applications' records, and live enrolments' details](214-erasure-of-what-was-not-named.md)
- [215. A false key that was given back destroyed a held claim](215-false-key-given-back.md)
- [216. A hold could hold nothing](216-holds-that-held-nothing.md)
- [217. Two copies of a keyring could both pass for the newest](217-two-newest-keyrings.md)
- [218. `forget` succeeded although what it named still opened](218-erasure-that-left-records.md)
- [219. A recovery undid an erasure](219-recovery-undid-an-erasure.md)
- [220. After one failed read, a running client kept its old keyring](220-keyring-not-read-again.md)
- [221. A keyring lost its place, its owner and its mode](221-keyrings-place-and-owner.md)
- [222. What was lost passed for absent, in 835s and mirrors](222-lost-passed-for-absent.md)
- [223. An erasure changed what a patient owes](223-erasure-changed-what-is-owed.md)
- [224. A claim that named an insurer's future key stopped its inbox and its mirror](224-future-key.md)
- [225. Two claims of one hospital's stopped an insurer's PostgreSQL mirror](225-twin-keys.md)
- [226. A real id with the form of a pseudonym was stored in the clear](226-id-like-a-pseudonym.md)
- [227. An enrolment's details go with a lost keyring](227-details-of-a-lost-keyring.md)
- [228. A hospital that was once offered a contract can reverse that insurer's pseudonyms for good](228-one-key-for-all-pseudonyms.md)
- [229. An 835 that was written after an erasure could give other reasons](229-835-after-an-erasure.md)
- [230. At a distance, a few denied calls made most of a batch's other calls fail](230-denied-calls-cut-a-batch.md) (**open**)
- [231. A child's replica that loses its disk during a split's notice never takes its seed](231-child-loses-its-parent.md)
- [232. Exports of an abandoned upgrade let `--drop-open` destroy a saved payment](232-stale-exports.md)
- [233. A repeated step of the upgrade left a shard that neither build could run](233-converted-folder-not-ready.md)
- [234. An export had the rows of a split's other half, and doubled balances](234-export-of-another-shards-rows.md)
- [235. An export left out a member's own table named `origin`](235-export-drops-origin-table.md)
- [236. After short cuts, no four salvages agreed, and three lacked a saved write](236-no-four-salvages-agree.md)
- [237. The list to reconcile missed torn transactions, and had whole ones](237-reconcile-across-a-split.md)
- [238. A second reload dropped idempotency keys, and payments were saved twice](238-second-reload.md)
- [239. After a reload, a repeat got the import's proof, which replaced its receipt](239-repeat-after-reload.md)
- [240. A reload refused a large total](240-reload-refuses-saved-rows.md)
- [241. After a split, a reloaded consortium could not be given its rules](241-outline-with-a-parent.md)
- [242. A new backup inherited an old one's damage, and was reported as whole](242-backup-inherits-damage.md)
- [243. A backup that met a full disk left it full](243-backup-fills-the-disk.md)
- [244. After the upgrade, new documents were silently stored in the clear](244-clear-after-upgrade.md)
- [245. A planned stop dropped answered reads from the read log](245-read-log-at-a-stop.md)
- [246. A power cut left saved commits out of the access log](246-access-log-not-synced.md)
- [247. `export` sent one region's key to another region's replicas](247-bound-of-another-region.md)
- [248. `import` saved lines that it denies alone](248-import-hides-a-wrong-line.md)
- [249. A payment that was lost with its shard, and made again, was in two 835s](249-lost-payment-remitted-twice.md)
- [250. A member whose idempotency keys were not loaded paid twice](250-keys-not-loaded.md)
- [251. A client whose file names only retired keys believes them](251-retired-keys-in-an-old-file.md)
- [252. A password that was written into a file as a wrong value was quoted](252-password-as-a-wrong-value.md)
- [253. A token that may not read was shown what is stored](253-answers-beyond-a-token.md)
- [254. A ruling's parts showed other hospitals' rulings](254-parts-show-other-hospitals.md)
- [255. A role that may debit and not read was shown the balance, or denied](255-debit-without-read.md)
- [256. Text from before an amendment passed for fields, or froze its record](256-old-text-as-fields.md)
- [257. An account that is named after a role had that role's credit](257-role-name-has-credit.md)
- [258. Operations in one transaction interleaved, and kept their writes when they failed](258-pieces-of-a-transaction.md)
- [259. An empty key, or a function that was not awaited, passed for a saved request](259-slips-use-up-a-key.md)
- [260. Feeds and mirrors moved past changes while their member's rights were withdrawn](260-feed-passes-a-suspension.md)
- [261. A mirror silently lacked the receipts of earlier refunds, and a hospital's those of links](261-unlisted-receipts.md)
- [262. A time's offset was ignored](262-offset-ignored.md)
- [263. A member's own table stopped its mirror after an upgrade](263-mirror-name-taken.md)
- [264. A denial rested on the cache, or hid that a request was saved](264-unconfirmed-denials.md)
- [265. A repeat that was spelt otherwise was called another request](265-repeat-spelt-otherwise.md)
- [266. A create passed for the repeat of a put](266-create-as-repeat-of-put.md)
- [267. An idempotency key became another in an HTTP header](267-key-changes-in-a-header.md)
- [268. Clients went by an old charter file, or by a version that was not yet in force](268-wrong-charter.md)
- [269. `look_up` did not let a member read a counter](269-counter-not-looked-up.md)
- [270. A commit of 1,000 keys was denied by the luck of its idempotency key](270-key-counts-against-limit.md)
- [271. Python calls stopped other threads and the event loop in an outage](271-python-waits-with-its-lock.md)
- [272. A forked child hung when it dropped its parent's feed](272-child-drops-a-feed.md)
- [273. `watch --once` and `mirror --once` could go on for ever](273-once-never-ends.md)
- [274. The mirror reached another server than its URL named, or none](274-mirror-wrong-server.md)
- [275. The mirror refused the certificates of PostgreSQL's manual, and named no remedy](275-postgres-certificates.md)
- [276. A listing sent a claim's key to other regions](276-listing-bounds-abroad.md)
- [277. A mirror held up to a second of transactions after its `as_of`](277-as-of-cut-short.md)
- [278. `watch` missed or repeated changes if its cursor file was a link](278-cursor-behind-a-link.md)
- [279. A correction got another number than the hospital chose](279-correction-gets-another-number.md)
- [280. A FHIR search found nothing, or another patient's claim](280-search-misreads-values.md)
- [281. After a full disk, `watch` repeated a change, or left it on a torn line](281-watch-on-a-full-disk.md)
- [282. Claims that could not be paid used up a run's credit](282-frozen-claims-take-the-room.md)
- [283. A lone run at its credit limit skipped claims that fit](283-run-conflicts-with-itself.md)
- [284. A run that had paid ended in the error that means nothing was done](284-run-says-nothing-was-done.md)
- [285. An import's mark let another region confirm guesses at its lines](285-import-mark-confirms-guesses.md)
- [286. Two replicas that were not ready could keep a busy balance from being read](286-two-refusals-end-a-check.md)
- [287. Two near replicas that were behind made a client say that the seals had stopped](287-near-laggards-hide-seals.md)
- [288. Two replicas that missed a member's admission turned any outage into a rejection](288-laggards-reject-a-member.md)
- [289. The shell and Python rewrote the keys of another application's table](289-anothers-keys-rewritten.md)
- [290. A reload refused a record from before its table had fields](290-text-from-before-a-field.md)
- [291. A claim of an earlier release can share its `CLP01` with another](291-old-claims-share-an-account.md)
- [292. A second refund by other software reported the first again](292-refund-without-history.md)
- [293. Claims that an earlier release stored lacked the notes of three checks](293-older-claims-have-no-notes.md)
- [294. An insurer that was billed under a made-up pseudonym key, and under its true one, could use only one](294-two-keys-of-pseudonyms.md)
- [295. A recovery reopened an erasure of which the ledger had no usable note](295-erasures-not-remembered.md)
- [296. A feed moved past changes in silence while its member could read only part of its prefix](296-feed-passes-a-partial-suspension.md)
- [297. The checks of an account refused ordinary bills](297-ordinary-bills-refused.md)
- [298. A piece is never saved if it awaits a read, made outside it, of a key that pieces write](298-piece-awaits-a-read-around-it.md) (**open**)
- [299. A hold whose name was unknown could not be released](299-hold-without-a-name.md)
- [300. At level 1, a hospital that lost its key file could not bill until its insurer gave keys back](300-one-copy-of-a-gift.md)
- [301. A gift that went with a lost shard stopped all of a hospital's listings and its mirror](301-lost-gift-stops-listings.md)
- [302. A mirror silently lacked the receipts of earlier refunds that an older client made](302-untraced-refunds.md)
- [303. The last release called the repeat of a ruling another request, if its denials were out of order](303-old-build-misses-a-repeat.md)
- [304. An account's second late charge for one day was rejected, and so were its physicians' bills](304-second-late-charge.md)
- [305. One file could not move a night from a later bill to an earlier one](305-night-moved-in-one-file.md)
- [306. A test of the gateway's limits could take the last place with its own probe](306-probe-took-a-place.md)
- [307. While a consortium was loading, members had unlimited credit, and mirrors missed records](307-credit-while-loading.md)
- [308. A second recovery destroyed a held claim that no erasure had named](308-repeat-erased-a-later-claim.md)
- [309. A member's own recovery carried out a thief's erasure](309-thiefs-erasure.md)
- [310. A mirror never read again a claim whose key was given up and then recovered](310-mirror-after-give-up.md)
- [311. A lost shard took holds and erasures from the ledger's memory](311-reload-forgot-holds.md)
- [312. A reload turned old text that fits a later field into that field](312-loaded-body-becomes-fields.md)
- [313. A keyring with a digest key that the last release made up paid an earlier request again](313-made-up-digest-key.md)
- [314. An HTTP feed with `once` said that it had caught up, without the newest changes](314-feed-ends-too-soon.md)
- [315. Two `watch` commands on one cursor both showed each change](315-two-watches-one-cursor.md)
- [316. A key that was not in UTF-8 was read as absent](316-query-not-in-utf-8.md)
- [317. A mirror that started while PostgreSQL was read-only exited](317-mirror-exits-in-a-failover.md)
- [318. Joined functions could still pay twice, or lose a write](318-pieces-not-kept-apart.md)
- [319. One failure among many joined functions was reported as an outage](319-own-error-as-an-outage.md)
- [320. A transaction that only scans 12 MB is refused on an idle shard](320-scan-uses-up-its-budget.md)
- [321. Between a lost keyring and its recovery, claims were billed twice, and a correction lost its dates](321-filed-against-a-lost-claim.md)
- [322. The list to reconcile has transactions that only read the lost shard](322-reader-listed-as-torn.md) (no bug)
- [323. A mirror that ran during a reload missed voids for good](323-mirror-during-a-reload.md)
- [324. `watch --once` could end at a split without the child's changes](324-once-ends-before-a-child.md)
- [325. A secondary insurer's hold on its own patient did not keep that patient's link](325-hold-missed-a-link.md)
- [326. After a lost shard, an import from since its backup doubled or skipped lines if it was repeated](326-import-torn-from-its-mark.md)
- [327. A file from an earlier `give-back` had later losses count as erased](327-old-file-ended-a-later-wait.md)
- [328. After a reload, a hospital could bill under a key that its insurer had destroyed](328-reload-billed-under-an-erased-key.md)
- [329. While seals are held up, a restart takes longer with all that has committed since](329-slow-start-behind-held-up-seals.md) (**open** in part)
- [330. A denied bill that was corrected was paid beside the bill that took its place](330-denied-bill-corrected.md)
- [331. A late charge was paid again in a copy or a new bill, and refused in a replacement](331-late-charge-billed-again.md)
- [332. An account's paid nights were not seen, and were paid again](332-nights-not-seen.md)
- [333. An 835 posted a correction in another form to the wrong account or payee](333-correction-in-another-form.md)
- [334. A replica whose disk was full exited at every start](334-no-start-on-a-full-disk.md)
- [335. Founding that met a full disk could not be run again](335-founding-on-a-full-disk.md)
- [336. A long sweep of the simulator failed although every seed passed](336-sweep-asks-for-undrawn-paths.md)
- [337. A note took a claim's key out of its region](337-claims-key-left-its-region.md)
- [338. A file's other errors hid an unknown outcome](338-file-hides-unknown-outcome.md)
- [339. A mirror had a payment twice once its insurer's true key of pseudonyms was back](339-mirror-doubled-a-renamed-claim.md)
- [340. A running replica gave its ballast to the program that was filling the disk](340-ballast-given-away.md)
- [341. A replica at the end of its disk went on logging its peers' seals](341-exhausted-log-takes-seals.md)
- [342. A full shard left outcomes unknown while it still had room to refuse](342-full-shard-gives-unknown.md)
- [343. A member's ration never came back](343-ration-of-deletes.md)
- [344. A restart forgot the room that unsealed commits need](344-restart-forgets-unsealed.md)
- [345. A repair that needed the room deleted damaged files on its peers' word](345-deleted-on-claims.md)
- [346. An original that was made after its late charge could repeat it](346-original-after-its-late-charge.md)
- [347. Without the table `filed`, two plans with two ids for a patient could both pay as primary](347-two-primaries-before-the-amendment.md)
- [348. A lawful bill was rejected if it shared only a code or a charge with another in its account](348-bill-taken-for-a-copy.md)
- [349. A late charge that is sent again with every code and charge changed is paid as a new one](349-late-charge-wholly-changed.md)
- [350. An insurer's older client lost a deductible that two periods shared](350-old-build-and-a-shared-deductible.md)
- [351. What was left of an older enrolment's deductible passed for the whole of it](351-remainder-taken-for-the-whole.md)
- [352. After a reload, an older correction's reversal could go to another account than its payment](352-reload-moves-an-account.md)
- [353. A store on a volume of its own could not be backed up](353-no-backup-of-a-volume.md)
- [354. A merge ran an outvoted replica's disk out](354-merge-overruns-the-disk.md)
- [355. After a lost keyring, an erasure destroyed a link that was on hold](355-nameless-hold-on-a-link.md)
- [356. After a reload, claims under a lost key could not be given back](356-keys-that-a-reload-unlists.md)
- [357. After a reload, a payment whose idempotency key was in the lost shard was made again](357-idempotency-key-in-a-lost-shard.md)
- [358. In a loaded consortium, the order of `--old-key` decided which key file was the first](358-order-of-old-keys.md)
- [359. After a reload, an erasure destroyed the held claims of a former role](359-role-from-before-a-reload.md)
- [360. After a long outage, a mirror gave up receipts that replicas still kept](360-mirror-gives-up-kept-receipts.md)
- [361. A joined Python function that raised had written, if it used a pool of threads](361-thread-pool-escapes-a-piece.md)
- [362. A shared look-up failed once the joined function that had started it raised](362-look-up-dies-with-its-starter.md)
- [363. Thousands of joined functions took quadratic time](363-pieces-take-quadratic-time.md)
- [364. An account's bills could still be paid for the same care](364-shared-care-missed.md)
- [365. The void or replacement of a rejected late charge took back the stay](365-void-of-an-unsaved-late-charge.md)
- [366. A reissue, or a void with an unreadable time, undid a newer correction](366-entry-of-no-known-time.md)
- [367. A FHIR `transaction` held fewer Claims than it had](367-fewer-claims-in-a-transaction.md)
- [368. Keys that the last release gave up as lost passed for erased](368-old-loss-passed-for-an-erasure.md)
- [369. A split can leave both halves without room for new data](369-split-without-room.md)
- [370. A small shard that is full spends its reserve on empty seals](370-seals-spend-the-reserve.md) (**open**)
- [371. Restarts under load fill the disk of a replica that has stopped storing](371-restarts-fill-the-disk.md)
- [372. A keyed transaction at the limit of 3,000 items was always denied](372-twin-over-the-item-limit.md)
- [373. Every keyed write in a later region needed shard 0](373-later-region-needs-shard-0.md)
- [374. After the loss of a shard and a keyring, `recover` reopens the last erasure without asking](374-last-erasure-reopened.md)
- [375. A replica that has lost its marks exits at every start, if its store has no row to show](375-unmarked-and-unflushed.md)
- [376. A new volume in the store's place took no backup, and its replica exited at every start](376-new-volume-passes-for-data.md)
- [377. A backup that waited while the store was replaced hung for two minutes, and failed](377-backup-across-a-seed.md)
- [378. A piece that was left running failed a sound call, or put its starter's write out of order](378-piece-left-running.md)
- [379. Plain code overwrites a joined function that runs between its read and its write](379-plain-update-around-a-piece.md)
- [380. A large gather failed wholly if its function made a call of the client](380-call-within-a-function.md)
- [381. An older keyring or a former key file undid the last release's erasure in silence](381-old-copy-undid-an-erasure.md)
- [382. An export could have two kinds of line that the loader is denied](382-export-lines-that-cannot-be-loaded.md)
- [383. A split stopped the whole shard if its stores were volumes of their own](383-seed-from-a-volume.md)
- [384. A denied bill could not be sent again beside a later late charge](384-denied-bill-not-resubmitted.md)
- [385. A late charge stopped the correction of the next period's bill](385-late-charge-of-another-period.md)
- [386. From afar, an account of many bills could not be corrected](386-account-of-many-bills.md)
- [387. A coded late charge was paid again as part of a replacement's sum](387-coded-late-charge-in-a-sum.md)
- [388. One account was paid once as an 837 and once as a FHIR Claim](388-one-account-in-two-forms.md)
- [389. Another NPI, `CLM01` or parent took a bill out of its account](389-bills-left-their-account.md)
- [390. FHIR parts were compared only if they named the very same Claim](390-fhir-account-one-hop-deep.md)
- [391. Two mirrors did not take turns if PostgreSQL's default isolation was stricter](391-mirrors-under-repeatable-read.md)
- [392. A replacement that took in a withdrawn late charge voided its twin](392-twin-of-a-withdrawn-late-charge.md)
- [393. An erasure did not ask about an application's table that has one of Harbor's new names](393-own-table-with-a-later-name.md)
- [394. A short outage can be reported as a conflict](394-withdrawal-passes-for-a-race.md)
- [395. Large writes ran an outvoted replica's disk out, and it then exited at every start](395-large-writes-overrun-the-disk.md)
- [396. A restore that was interrupted kept its share of the disk for good](396-interrupted-restore.md)
- [397. After a reload and a lost keyring, a new claim that was garbled passed for lost](397-garbled-claim-passed-for-lost.md)
- [398. The simulator failed two disks at once, and demanded that the shard recover](398-two-disks-in-a-millisecond.md)
- [399. In a loaded consortium, a client's first keyed call needs shards that it does not touch](399-keyed-calls-need-unrelated-shards.md) (**open**)
- [400. A parent that came by its split again waited for ever for room for a second seed](400-second-seed.md)
- [401. A restore left the records on a new volume open to other users](401-restored-volume-readable.md)
- [402. The room that a young shard keeps for seals was denied to seals](402-seals-denied-their-room.md)
- [403. An exact duplicate was paid twice](403-exact-duplicate.md)
- [464. The mirror checked a certificate against the wrong name, ignored `connect_timeout`, and left sessions behind](464-mirror-settings.md)
- [451. The console stayed green when the gateway hung, or when seals had stopped](451-console-stays-green.md)
- [452. The console showed one claim's payment, and its verdict, under another](452-console-mixes-claims.md)
- [453. The console took a refused token for a silent gateway](453-console-after-a-token-expires.md)
- [454. The console showed raw errors, hid a lost quorum on a phone, and dropped the focus](454-console-is-hard-to-use.md)
- [455. The packaged manual had dead links](455-dead-links-in-packages.md)
- [433. A long `scan` or `export` showed a state that never was](433-pages-of-several-moments.md)
- [434. `backup restore` reported success for a damaged backup](434-damaged-backup-restored.md)
- [435. A change that could never be submitted was proposed and signed](435-doomed-change-signed.md)
- [436. A cached record that made its call run out of time was given to every later call](436-stale-record-recalled-for-ever.md)
- [437. A proposal could be swapped between reading and signing](437-proposal-swapped.md)
- [438. A credit limit multiplied by the number of keys](438-credit-for-each-key.md)
- [439. Running replicas exited when another program filled the disk](439-exit-on-a-filled-disk.md) (**open**)
- [440. A keyed call or an import never returned if its member had a long name](440-long-member-name.md)
- [441. A transaction that read 100,000 keys was told to try again](441-too-many-reads-unavailable.md)
- [442. `import` counted blank lines as imported](442-blank-lines-imported.md)
- [427. Replacing a member's key locked the parts that its gateway had encrypted](427-old-parts-locked.md)
- [428. Claims from before a member's first rotation could not be erased alone](428-claims-before-a-keyring.md)
- [417. Care in 2072 was paid, and a line with no day was priced by the day of billing](417-care-in-the-future.md)
- [418. A request only to validate a Claim billed it, and `If-None-Exist` was ignored](418-dry-run-billed.md)
- [419. Each `x12 remit` reported all payments again, under a new trace number](419-remittance-repeats.md)
- [420. A listing's bound was compared as text, and a FHIR search refused ordinary times](420-bounds-as-text.md)
- [459. A voided ruling with no note kept its deductible at another hospital](459-unnoted-void-at-another-hospital.md)
- [465. Small pages of `/v1/scan` still showed a state that never was](465-small-pages-of-several-moments.md)
- [640. A backup passed over damage that it had seen, or could have seen for nothing](640-damage-that-a-backup-knew-of.md)
- [466. `backup export` checked nothing if the inventory was damaged too](466-export-without-an-inventory.md)
- [467. A hospital could be seated by giving it another role](467-former-hospital-seated.md)
- [468. Code that read through a joined function could still undo another's update](468-read-through-a-joined-function.md)
- [469. The bound `9999-12-31` was refused](469-last-day-refused.md)
- [475. A frozen key came back to life in a consortium that was founded again](475-reload-thaws-a-key.md) (**open** if no disk that knew of the freeze is left)
- [476. Two freezes could keep the charter from ever changing again](476-freezes-leave-the-charter-stuck.md)
- [477. A courier could send without limit until its deadline](477-courier-without-end.md)
- [489. A later claim could pass over a member's claim on its own account](489-later-claim-passes-over-a-member.md)
- [490. Nights were paid twice if the second stay began on another day](490-overlapping-nights.md)
- [491. A second `x12 remit` emptied the file of the first](491-remittance-overwritten.md)
- [492. A hospital's and a physician's claims were held in FHIR, and never in 837s](492-two-kinds-of-claim.md)
- [493. A space after an account number hid a second primary](493-padded-account-number.md)
- [494. Until a hospital ran the upgrade step, its stored typed claims and Claims had no protection](494-billing-before-the-upgrade-step.md)
- [495. A copy of a claim that an older program had approved after the amendment was paid](495-older-rulings-left-no-key.md)
- [496. An earlier release's approval of future care was still paid](496-stored-approval-of-future-care.md)
- [497. A service inside another claim's line of several days was paid twice](497-a-line-of-several-days.md)
- [498. The first `x12 remit` after the upgrade repeated all history](498-first-remittance-after-the-upgrade.md)
- [499. Two insurers both paid as the primary for Claims that began on different days](499-claims-with-two-first-days.md)
- [510. A crowd could keep the readers from other members for good](510-crowd-holds-the-readers.md)
- [511. For a second after a partition, calls with a short timeout were refused as overloaded](511-refused-after-a-partition.md)
- [521. Hostile members could fill a finisher's window on inquiries](521-decoys-fill-the-inquiries.md)
- [534. A member could find others' keys by probing a listing](534-probing-a-listing.md)
- [535. One member's held seals could keep a disk full](535-held-until-spent.md)
- [536. `export` denied a group in which the member could read some records](536-export-of-a-shared-group.md)
- [537. A listing's time and cost showed whether another member had a record](537-cost-of-a-listing.md)
- [550. Late messages caused more messages, until nothing was saved](550-lateness-feeds-itself.md)
- [551. Clients outran a slow replica that the quorum needed](551-clients-outran-the-quorum.md)
- [552. One part that was fetched late held up a shard's seals for 11 s](552-held-after-the-close.md)
- [600. Calls to a paused shard ended early, and as overloaded](600-shed-by-a-silent-shard.md)
- [601. A call that lost its races among four replicas ended as unavailable](601-a-race-among-four.md)
- [602. An idle replica with long ticks reported a queue](602-long-ticks-taken-for-a-queue.md)
- [560. An insurer's first offers timed out at a distance](560-first-offers-at-a-distance.md)
- [553. In an overload of unequal machines, a liar that votes by spells makes seals a little late](553-late-seals-on-unequal-machines.md) (**open**)
- [527. A mark for a revival let one liar undo a saved transaction in a shard that had lost one disk](527-mark-beside-sound-replicas.md)
- [528. Two restored backups covered for a witness that had been rolled back](528-backups-cover-for-a-witness.md)
- [529. A revival's check passed on three lists, while better ones were 2 s away](529-slow-lists-left-out.md)
- [530. A liar in another shard could hold up even a forced revival for ever](530-endless-list.md)
- [531. A revival's check read all that every other shard had spilled during the outage](531-check-reads-the-spill.md)
- [565. Ending a plan that was not found said "saved", and dropped its last day](565-ending-an-unknown-plan.md)
- [566. Beside hostile members' uneven parts, a call can still be shed two seconds after a surge](566-shed-after-a-surge.md) (**open**)
- [567. A crowd's partial stalls can hold a writer up for over a fifth of the time](567-partial-stalls.md) (**open**)
- [585. A ruling's parts named the other hospitals that had met its deductible](585-deductible-names-hospitals.md) (**open** below level 3)
- [620. An amendment could hand the charter to voters who were all frozen](620-frozen-voters-are-named.md)
- [621. An amendment could append a choice that the field had already](621-a-choice-twice.md)
- [586. A call that failed took another hospital's key into a batch's whole parts](586-failed-call-withholds-nothing.md)
- [587. An unknown outcome gave a call the whole of a mixed batch](587-unknown-outcome-shows-the-batch.md)
- [615. `mirror --once` left its tables at different moments](615-tables-of-two-moments.md)
- [616. A mirror took its user's table for one that had been dropped](616-name-of-a-dropped-table.md)
- [720. A frozen key's writes ended as conflicts, or were denied for a false reason](720-frozen-key-told-of-conflicts.md)
- [721. A user's extract of a mirrored table passed for the mirror's own](721-extract-passes-for-the-mirror.md)
- [722. Three explanations misled, or were missing](722-explanations-that-misled.md)
- [571. A read of a cold counter took three readers in turn](571-three-readers-for-a-counter.md)
- [710. `dev --tables` accepted a misspelt role](710-misspelt-role-in-a-trial.md)
- [711. Without Harbor's tables, `mirror` did not say what was wrong](711-mirror-without-harbor.md)
- [740. After going back to the last release, a service was paid twice](740-rulings-after-going-back.md)
- [741. After going back, a hospital's claims were not compared with those to other insurers](741-claims-after-going-back.md)
- [742. The last release dropped the secrets for older parts from a keyring](742-parts-secrets-dropped.md)
- [743. A payment of a stored ruling needed the keyring, and no page said so](743-paying-needs-the-keyring.md)
- [780. Members' lists of keys could fill a replica's memory](780-lists-of-keys-unbounded.md)
- [781. No test had a replica ask for history ahead](781-history-ahead-untested.md)
- [795. A refusal told a patient's pseudonym to a token that may not read](795-pseudonyms-in-refusals.md)
- [796. On a starved machine, a gather's calls can conflict with each other](796-gather-conflicts-with-itself.md)
- [810. A round that only the liar could complete was given a whole wait](810-split-second-round.md)
- [815. A power cut damaged folders that had just been moved](815-moved-folders.md)

## Found at 49b5083f or since

- [820. An old charter file, or none, changed what `backup export` and `check` wrote](820-old-charter-file-in-a-reload.md)
- [821. In a region that was opened later, a half's export had the other half's rows](821-later-regions-half.md)
- [822. `backup salvage` ignored all of a pending amendment that added a shard](822-salvage-during-a-notice.md)
- [823. After a reload, an expelled member's frozen key could work again](823-reload-forgets-an-expelled-key.md)
- [824. `backup salvage` left out writes that surviving shards had saved](824-salvage-omits-saved-writes.md)
- [825. An export left out every table with a dot in its name](825-export-drops-a-dotted-table.md)
- [826. An old backup under a date's name passed for the newest](826-dated-copy-passes-for-newest.md)
- [827. A role that was called `loader` made a consortium pass for one that is being loaded](827-role-called-loader.md)
- [828. A member with the name of a role got that role's credit](828-member-named-as-a-role.md)
- [829. An export invented Harbor's origins for another table called `claim`](829-export-invents-origins.md)
- [850. A start ignored a failed sync of a moved store](850-failed-sync-ignored.md)
- [851. Reads that failed for under a second made six replicas empty their stores](851-passing-read-error.md)
- [852. One failed sync during a start discarded a sound vote log](852-failed-sync-discards-log.md)
- [853. The survivor of a split's child that was founded twice overwrote its history](853-child-founded-twice.md)
- [854. A replica that could not read its inventory threw away its restored store](854-unreadable-inventory.md)
- [855. A write-protected backup could not be restored](855-read-only-backup.md)
- [856. A client saved no charter in a file that another user owned](856-charter-of-another-owner.md)
- [857. A replica did not start under a folder that it could not list](857-unlistable-parent.md)
- [858. A replica exited at the end of a quota](858-quota.md)
- [859. A memory limit under cgroup v1 was not seen](859-cgroup-v1.md)
- [860. Every backup was a full copy on a volume with coarse times](860-coarse-times.md)
- [861. Callers could take the descriptors that the store needed](861-callers-take-descriptors.md)
- [862. `restore` refused the folder of a replica that had emptied its store](862-restore-refuses-emptied-store.md)
- [863. An export resumed from a draft whose sync had failed](863-export-resumes-after-failed-sync.md)
- [864. A backup failed if the store was replaced while it was being opened](864-store-replaced-under-a-backup.md)
- [880. A secondary passed over a denied primary, which was then corrected, and both paid in full](880-secondary-passes-over-denied-primary.md)
- [881. A correction by hand, or with a new `CLM01`, was not compared with another insurer's claim](881-correction-leaves-its-account.md)
- [882. Any correction cleared the doubt of a primary whose secondary had been paid first](882-correction-clears-a-doubt.md)
- [883. A patient's fifth FHIR Claim of a day was on no list](883-fifth-claim-of-a-day.md)
- [884. Two insurers both paid if two Claims referred to one patient in different ways](884-patient-spelt-two-ways.md)
- [885. What one line had left was paid to two secondary claims](885-one-remainder-paid-twice.md)
- [886. A secondary was paid on a denial while a copy of the denied claim still waited](886-denial-beside-a-waiting-copy.md)
- [887. A denied service that a secondary had paid was paid again, as a Claim or with a modifier in lower case](887-denied-service-billed-again.md)
- [888. A FHIR stay was paid for nights that an 837 of its account had billed](888-claim-shares-an-837s-nights.md)
- [889. A duplicate image was paid if the contract had its own name for the code](889-contracts-own-names.md)
- [890. A secondary could name another patient's primary, and outlive its own](890-secondary-names-another-patient.md)
- [891. A second `claim upgrade` missed a primary that an older program had corrected](891-second-upgrade-misses-a-correction.md)
- [892. `claim upgrade` neither linked nor listed a typed secondary that had its own member id](892-upgrade-silent-on-a-secondary.md)
- [893. Expelling a secondary insurer froze the claims to the primary](893-expelled-secondary-freezes-primary.md)
- [894. A claim to a second insurer was too large once its account had about 140 claims](894-account-refused-below-its-limit.md)
- [895. A claim to a patient's new insurer started a search for each earlier claim, and failed](895-new-member-id-refused.md)
- [896. A file's new Claims were saved before its own earlier cancellations](896-file-rebills-before-its-voids.md)
- [897. No interim bill could be saved once a patient's claims had passed 32 MiB](897-history-blocks-interim-bills.md)
- [898. Each interim bill read every claim that its patient had ever had](898-interim-bills-take-quadratic-time.md)
- [920. A replica that rejoined kept every write of the history in memory](920-rejoin-keeps-all-history.md)
- [921. Recent writes were counted in no room](921-recent-writes-in-no-room.md)
- [922. A replica that returned while seals were held up spilled nothing](922-start-spills-nothing.md)
- [923. Reads that waited kept all that was written meanwhile in memory](923-waiting-reads-hold-writes.md)
- [924. After a split, one page loaded all of the other half's group](924-pages-pass-a-whole-group.md)
- [925. A restart first read every document that was lately replaced](925-start-reads-replaced-documents.md)
- [926. Each page of each feed read all of its epochs' history](926-feeds-read-history-for-each-page.md)
- [927. Unsealed debits grew for as long as seals were held up](927-debits-grow-in-a-hold-up.md)
- [940. A client with a slow clock believed retired replicas](940-slow-clock-dials-retired-seats.md)
- [941. `freeze` took a shard that was down for one that had not begun](941-freeze-skips-a-shard.md)
- [942. After a pause or a leap of the client's clocks, "now" was another time](942-now-after-a-pause.md)
- [943. An asyncio feed from "now" skipped a pause before its first read](943-asyncio-feed-skips-a-pause.md)
- [944. As an outage ended, an outcome that was kept was called expired](944-expired-by-arithmetic.md)
- [945. Feeds and mirrors judged a page by an older charter than the one that cut it](945-page-outruns-the-chain.md)
- [946. A long export showed two moments after its member's rights narrowed](946-export-of-two-moments.md)
- [947. A batch hid a write from a rule that came into force while it was open](947-batch-across-an-amendment.md)
- [948. A client that was cut off denied a write that an amendment had allowed](948-denied-while-cut-off.md)
- [949. The gateway's status gave a role that was not yet in force](949-pending-role-in-status.md)
- [950. With a replaced key, `status` reported an outage](950-replaced-key-called-an-outage.md)
- [970. A role with only `look_up` could list every debited account](970-debit-tables-list-accounts.md)
- [971. Paging through an index sent a patient's key and fields to other regions](971-places-leave-their-region.md)
- [972. An index misordered a word that begins another, and its bounds dropped rows](972-words-that-begin-others.md)
- [973. A refusal told a token without `read` which other insurer had a claim](973-refusal-names-an-insurer.md)
- [974. Reopening a secondary claim undid an erasure of it](974-reopening-copies-a-body.md)
- [975. A secondary claim that was reopened while its key was lost stayed blank](975-reopening-blanks-a-claim.md)
- [976. After an exception, a Python listing ended as if it were complete](976-listing-ends-after-an-exception.md)
- [977. The demo's sample claims stopped after 256](977-demo-samples-stop.md)
- [978. Behind a pooler, mirrors wrote rows into each other's tables](978-mirrors-behind-a-pooler.md)
- [979. A mirror's step could be too long ever to finish](979-mirror-steps-without-a-bound.md)
- [980. One long word stopped a mirror whose user had added an index](980-index-refuses-a-record.md)
- [981. A new field during a long report blocked every reader of a mirror](981-new-column-blocks-readers.md)
- [982. In SQLite, a mirror's times compared wrongly with a year](982-times-in-sqlite.md)
- [983. A mirror could not start if a type had its table's name](983-name-of-a-type.md)
- [984. The console left claims out, and did not say what its verdicts were about](984-console-says-too-little.md)
- [985. A member that got its new key in a reload had a repeated payment saved twice](985-new-key-in-a-reload.md)
- [990. A `--since` after the last period left payments out of every 835](990-835-gap.md)
- [991. A second `x12 remit` emptied the file of one that was still running](991-two-remits-one-file.md)
- [992. `x12 remit --with` one's own name began a second series for everyone](992-remit-with-own-name.md)
- [993. Writing an 835 again gave another file](993-835-written-again-differs.md)
- [994. An interrupted period for all members was in every later `--with` 835](994-interrupted-period-repeats.md)
- [995. An 835 took its refunds' times from the hospital](995-refund-times.md)
- [996. A claim was paid under one `CLP01` and reversed under another](996-clp01-depends-on-the-period.md)
- [997. `--posted` refused the 835s of members whose names begin alike](997-posted-835s-of-long-names.md)
- [998. The 835 after a reload said that a partly refunded payment was $0](998-difference-misstates-bpr02.md)
- [999. `x12 remit` took 5 KB of memory for each claim of its period](999-remit-memory.md)
- [1020. A listed child in the subscriber's loop was billed as her parent](1020-child-sent-as-the-subscriber.md)
- [1021. A twin's claim was filed under her sister](1021-twins-with-one-first-name.md)
- [1022. After a reload, a lost 837 was called saved because a namesake had taken its number](1022-resent-837-taken-for-its-namesake.md)
- [1023. An offer that was remade after a reload started on the day of the reload](1023-remade-offer-starts-too-late.md)
- [1024. A fee with a modifier, or in lower case, was accepted and never applied](1024-fee-that-never-applies.md)
- [1025. Enrolling again with only the same `--until` took the deductible twice](1025-only-until-doubles-the-deductible.md)
- [1026. A large run at the credit limit paid newer claims before the oldest](1026-large-run-pays-newer-claims.md)
- [1027. A Bundle that cancelled a primary and then its secondary was denied](1027-bundle-cancels-primary-first.md)
- [1028. A secondary 837 that copied the 835 of a refunded primary was rejected](1028-secondary-after-a-refund.md)
- [1029. A correction got new care paid by an insurer that was running off](1029-new-care-while-running-off.md)
- [1030. Three refusals did not name their cause](1030-refusals-of-fees-and-totals.md)
- [880. A secondary passed over a denied primary, which was then corrected, and both paid in full](880-secondary-passes-over-denied-primary.md)
- [881. A correction by hand, or with a new `CLM01`, was not compared with another insurer's claim](881-correction-leaves-its-account.md)
- [882. Any correction cleared the doubt of a primary whose secondary had been paid first](882-correction-clears-a-doubt.md)
- [883. A patient's fifth FHIR Claim of a day was on no list](883-fifth-claim-of-a-day.md)
- [884. Two insurers both paid if two Claims referred to one patient in different ways](884-patient-spelt-two-ways.md)
- [885. What one line had left was paid to two secondary claims](885-one-remainder-paid-twice.md)
- [886. A secondary was paid on a denial while a copy of the denied claim still waited](886-denial-beside-a-waiting-copy.md)
- [887. A denied service that a secondary had paid was paid again, as a Claim or with a modifier in lower case](887-denied-service-billed-again.md)
- [888. A FHIR stay was paid for nights that an 837 of its account had billed](888-claim-shares-an-837s-nights.md)
- [889. A duplicate image was paid if the contract had its own name for the code](889-contracts-own-names.md)
- [890. A secondary could name another patient's primary, and outlive its own](890-secondary-names-another-patient.md)
- [891. A second `claim upgrade` missed a primary that an older program had corrected](891-second-upgrade-misses-a-correction.md)
- [892. `claim upgrade` neither linked nor listed a typed secondary that had its own member id](892-upgrade-silent-on-a-secondary.md)
- [893. Expelling a secondary insurer froze the claims to the primary](893-expelled-secondary-freezes-primary.md)
- [894. A claim to a second insurer was too large once its account had about 140 claims](894-account-refused-below-its-limit.md)
- [895. A claim to a patient's new insurer started a search for each earlier claim, and failed](895-new-member-id-refused.md)
- [896. A file's new Claims were saved before its own earlier cancellations](896-file-rebills-before-its-voids.md)
- [897. No interim bill could be saved once a patient's claims had passed 32 MiB](897-history-blocks-interim-bills.md)
- [898. Each interim bill read every claim that its patient had ever had](898-interim-bills-take-quadratic-time.md)
- [1080. The same nights were paid twice under two room codes](1080-nights-under-another-room-code.md)
- [1081. One plan paid a scan under each of its contract's two codes](1081-one-plan-two-contract-codes.md)
- [1082. A secondary with its contract's own code drew on the wrong line](1082-secondary-draws-on-the-other-knee.md)
- [1083. A secondary for the right knee could name the left knee's claim](1083-secondary-names-the-other-knees-claim.md)
- [1084. After 128 void versions, a bill to another insurer was refused for good](1084-void-versions-block-the-next-insurer.md)
- [1085. After a reload, a late charge could be paid again in a replacement](1085-reload-forgets-late-charges.md)
- [1050. A date in a rule was read as a subtraction](1050-date-in-a-rule.md)
- [1051. A missing record's list defeated `otherwise`](1051-missing-list.md)
- [1052. Behind slow links, a write could be backdated by the whole delay](1052-backdating-behind-slow-links.md)
- [1053. A feed from "now" missed a backdated write](1053-feed-misses-a-backdated-write.md)
- [1054. After a restart, an unused region needed an older shard](1054-unused-region-waits-anew.md)
- [1100. While seals are held up, replicas that have missed different commits fail scans and balances](1100-missed-commits-fail-scans.md)
- [1101. A rolling restart ends every listing of a table](1101-restart-ends-listings.md)
- [1102. A split's waiting child cannot be revived](1102-waiting-child-cannot-be-revived.md)
- [1103. A shard that needs its slow fourth replica fails calls](1103-slow-fourth-replica.md)
- [1104. A transaction's page of an index can need more than its 16 ranges](1104-listing-takes-many-ranges.md)

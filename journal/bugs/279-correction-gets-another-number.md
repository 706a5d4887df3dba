# 279. A correction got another number than the hospital chose

**Found by** an independent check of the connectors.

**How it showed.** `claim correct STORED-KEY 202701090002` saved a claim that read as absent under that number, and
could be billed again.

**Cause.** A number beside a pseudonym is taken to be hidden already.

**Fix.** Where the number is given by itself, the earlier claim is first revealed.

**Test.** `operations_run_alone_and_whole_and_are_known_by_either_name_of_their_patient`.

# 191. One FHIR request of 4 MB made a gateway hold 1.7 GB

**Found by** an independent check of the gateway.

**Cause.** A caller's room counted bytes on the wire. A JSON object of 8 bytes takes about 700 as a tree, and mapping a
Claim made five trees. A Bundle could also have one large entry copied into each of its Claims, or into each reference.

**Fix.** `ledgerline_input::weight` adds up what a text would take, without building it. The gateway charges that to the
caller before it parses. A Claim may take 56 MiB with all that is copied into it, and a Bundle's Claims little more than
twice the Bundle.

Each reference was also looked for among all of a Bundle's entries: 60,000 among 2,000 took 11 s in a lightly optimized
build. Entries are now indexed by name.

**Cost.** One more pass over each body. A Bundle of more than about 300,000 objects must be split to go over HTTP. While
a request is being mapped, it still takes about twice its charge, and five times that of one Claim.

**Other ways.** A limit on depth or on bytes does not bound the tree. One on objects alone misses lists of
lists.

**Test.** `fhir/tests/sizes.rs`, and
`nothing_about_the_data_is_served_without_the_token_and_replicas_cannot_be_controlled`.

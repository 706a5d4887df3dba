# A gateway that can face a network

**The problem.** The gateway had one token, which could do all that the member can, and spoke plain HTTP. An office could
not let its billing system bill without letting it pay, nor say afterwards who had done either.

## Tokens are checked here, not at the issuer

Asking the issuer about each token (RFC 7662) would allow revocation and opaque tokens. But every claim would wait for the
issuer, stop when it does, and let any stranger make us call it. So the gateway checks JWTs against published keys, and
the guide says that a token cannot be revoked. Introspection was not built.

The keys are fetched every 5 minutes and not only when a token names a new one, or a stolen key that the issuer had
withdrawn would work for ever. A fetch that a stranger provokes is limited to one in 5 s, and runs in a task of its own,
since hyper drops the future of a caller who hangs up.

| for | taken | passed over |
|---|---|---|
| tokens | `jsonwebtoken`, on the aws-lc that we already have | its other backend brings a second Ed25519, which `deny.toml` bans |
| fetching keys | `hyper-rustls`, beside the hyper that serves | `ureq` knows proxies, but blocks, and is a second HTTP stack to audit |
| the test's issuer | `oidc-provider`, a real authorization server that starts from 50 lines | Glewlwyd is in Debian, but is set up through its own API. A mock signs whatever it is told to, and shows nothing about real tokens |

TLS 1.2 is on, for older Java and .NET callers. The transport names 1.3 itself, so replicas still refuse it.

## Five scopes, where three were asked for

`/v1/commit` can write a claim or a payment as raw records. Under any of reading, billing and paying it would have been a
way around the other two, so it has a scope of its own. Prometheus needs a token too, and should not hold one that reads
patients. A route cannot be added without naming its scope, and a test holds every route against a table of its own.

Two things outlived a token. A feed never ended, so it now ends at `exp`. And the token is checked before the body is read,
so a caller could open requests, and decide days later what they said. A body now has 60 s. I found that one only when
rereading, after the first tests had passed.

## The log is written first

One line after the answer is the usual design, and a caller can dodge it: send a payment and hang up. The handler is dropped,
but replicas finish the transaction. So there is a line before anything is done, and a request that cannot be logged is
refused. That would let strangers stop the gateway by filling its disk, so they get one line a second.

A keyed hash of each record's key would show who read what. But it is a stable name for a patient, which anyone who can
call the gateway and read the log can match to one. A transaction's id gives the same for writes and names no one, so
reads are logged by route only.

## Strangers give way

Before, 4,096 idle connections shut everyone out for 30 s at a time. A limit for each address fails behind a load balancer,
and against many addresses. Now a connection must show a token before 2,048 more have come, so strangers hold at most that
many, by arithmetic. The limit that remains is a flood so fast that 2,048 connections arrive within one honest handshake.

## What it costs

`wrk` with 64 connections, committing one record each to one shard, on a busy machine, in alternating runs of 4 s:

| | the gateway's processor time for a request |
|---|---|
| plain, with the token file | 145 to 175 µs |
| with TLS alone | 166 to 168 µs |
| with the access log alone | 303 to 323 µs |
| with TLS, an RS256 token and the log | 391 to 420 µs |

I expected the signature to cost most, and it is the log. Each of its lines opens the file on another thread, so that a
stalled disk cannot stall the client's transactions. That is 0.4 of a core for 1,000 requests a second in all, so there
is no cache of tokens, and no batching of lines.

With 6,000 idle connections offered, the gateway held 2,098 descriptors. Beside those and 16,000 forged tokens a second, an honest
caller committed 1,850 a second with no error, where it had done 2,080. The 65,000 forgeries left 4 lines in the log.

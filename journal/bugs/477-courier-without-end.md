# 477. A courier could send without limit until its deadline

**How it showed.** An independent check read the code against the claim that a courier has a handshake's bounds. A
handshake may take 8 KiB, but that count stopped when TLS was complete. A courier needs no secret, and could then send
frames that deliver nothing, such as `NoHead`, for 5 s.

**Why it matters.** All handshakes have one share of each poll between them. A stranger's turn had cost at most a few
64ths of it, and a courier's could now use all of it. So members' handshakes, and honest couriers, could wait a poll for
each such connection. That delay was worked out from the code, and not measured.

**Fix.** What a courier sends after TLS counts against what is left of its handshake's 8 KiB.

**Test.** `couriers::a_courier_may_send_no_more_than_a_handshake`.

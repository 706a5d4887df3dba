# 112. Connections that died silently were found dead one after another

**How it showed.** An independent check had every open connection drop its packets for good, as when a firewall restarts, while new ones worked.
Clients were served again after 11 s, and once a replica was ready only after 17 s. D26 allows 10. Nothing was lost or wrong.

**Cause.** Two replicas dial each other, so they have two connections or more, and send on the newest. That was found dead after 5 s. The next
then took the messages, and 5 s more. An idle connection was first probed after 10 s, so a client that made a call just before then lost it too.

**Fix.** When the newest connection with a replica times out, the older ones are closed with it. An idle one is probed after 2 s, and is dead after the same 5 s as a busy one.
In three runs of that case clients were then served after 6.1 s, beside 10.9 to 11.2 s without the fix.

**Test.** `a_replicas_dead_connections_are_not_waited_for_one_after_another` and `an_idle_connection_is_found_dead_as_soon_as_a_busy_one`, in
the transport's `silence.rs`. Each needs its own half of the fix.

**Cost.** An idle connection carries a probe every 2 s, where it was every 10, which the kernel answers. A cut of 3 s or more is likelier to close it, and it is then dialled again.

A replica has since [stopped probing members so often](../intake.md#packets). Their clients still do, and that is the half on which this fix rests.

**Tried by an independent check.** It gave bare idle sockets the same options, on loopback, and counted those that the kernel closed. One lost probe used to be enough for that, and it now takes three.

| of 200 | before | after |
|---|---|---|
| 1%, 5% and 20% of packets lost, for 40 s | 28, 96, 196 | 0, 7, 143 |
| a cut of 1 s, and of 2 s | 20, 35 | 0, 0 |
| a cut of 3, 4 and 6 s | 61, 80, 115 | 94, 197, 200 |

So after a cut of 4 s every party dials again, as after a restart. With no fault, none of 9,000 closed, and each carried 2 packets a second, where it had been 0.3.

# 174. A client whose clock had gained while it was idle got an unknown outcome

**How it showed.** An independent check of the core let an idle client's clock gain 7 s. Its next call took the whole
timeout and ended as unknown. So did a call after all the replicas' clocks had stepped back by 8 s.

**Cause.** `urgent_check` asks for the time again after 30 s, but does not wait for the answer. Replicas refuse both the
part and its withdrawal as too far ahead.

**Fix.** A correction that is over 40 s old is renewed before it is used. That costs the first call after a rest one
round trip. If all of a shard's clocks step back by seconds within those 40 s, one call can still end as unknown.

**Test.** `a_clock_that_has_gained_while_its_client_was_idle_is_corrected_before_it_is_used`.

An independent check found that the first fix counted from the last question, even if that had got no answer. It now
counts from the last answer.

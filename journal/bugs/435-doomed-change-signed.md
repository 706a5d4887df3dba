# 435. A change that could never be submitted was proposed and signed

**How it showed.** An independent check submitted a change with three days' notice, and then proposed to replace a leaked key in
20 s. Every `sign` accepted that. Only `submit` failed, and blamed a rival. `status` showed nothing pending.

**Cause.** No change can be submitted until the one before it governs, and the tools never compared the two times. Nor did
they notice a time that had passed.

**Fix.** `propose`, `raise` and `sign` refuse a time that cannot be met, and name the pending change. `diff` warns of it, and
`submit` and `status` name it too. A new replica does not wait for a proposal of another consortium, or of a version that is taken.

**What remains.** A signer whose charter file lacks the pending change cannot know of it, since `sign` works offline. The
leaked key still waits for the pending change.

**Test.** `no_one_is_asked_to_sign_a_change_that_can_never_be_submitted`.

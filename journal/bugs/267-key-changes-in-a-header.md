# 267. An idempotency key became another in an HTTP header

**Found by** an independent check of the gateway.

**How it showed.** A payment from Python with the key `Müller-17`, or with one in quotes, was made again when it was
repeated over HTTP.

**Cause.** A header loses the quotes and spaces around its value, and some libraries send it in Latin-1.

**Fix.** The shell and Python refuse text with quotes or spaces around it, and the gateway a key that is not UTF-8.

**Other ways.** Trimming or decoding would give a key that is saved already another record, so its repeat would pay
twice.

**Cost.** A Python program with such keys must pass them as bytes.

**Test.** `a_slip_does_not_use_up_an_idempotency_key` and `a_key_that_is_not_utf_8_is_refused`.

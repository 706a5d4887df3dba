# 27. Minutes are priced as units

**How it showed.** An hour of anaesthesia, at $60 a unit, was allowed 60 units.

**Cause.** Neither an 837's unit of measure nor a FHIR quantity's was read.

**Fix.** An 837's line must be in units or days. A FHIR quantity may not be in seconds, minutes or hours, or have a comparator. A
contract does not say how many minutes make a unit, so the claim is refused and nothing is guessed.

**Test.** `x12_minutes_are_not_priced_as_units` and `fhir_minutes_are_not_priced_as_units`.

**Cost.** Anaesthesia must be billed in units.

**Found by an independent check.** Milligrams, millilitres and `minute(s)` were priced as units. A UCUM code must now be a
count or a day, and more of the measures that people write are known.

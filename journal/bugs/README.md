# The bugs

One page for each bug that was found at 213b7f9 or since: how it showed, what caused it, how it was fixed, and which test shows it.

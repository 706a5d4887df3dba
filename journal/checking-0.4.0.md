# The promises of 0.4.0, checked from outside

//! Checks what clients saw against the promises.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    ledgerline_fuzz::names::run(input);
});

//! The `superbuilder` command, with the built-in kinds of ledger and the standard policy.

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay`, which the bindings do not name.
const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;
/// A node frees a slot's worth of memory every second and needs it again in the next. By default it
/// would be given back in between, and faulted in again on the slot's path.
const PURGE_DELAY_MS: std::ffi::c_long = 20_000;

fn main() -> std::process::ExitCode {
    #[allow(unsafe_code, reason = "it must not race with other threads, and there are none yet")]
    unsafe {
        libmimalloc_sys::mi_option_set(PURGE_DELAY, PURGE_DELAY_MS);
    }
    superbuilder::main(superbuilder::Extensions::default())
}

//! The `superbuilder` command, with the built-in kinds of ledger and the standard policy.

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> std::process::ExitCode {
    superbuilder::main(superbuilder::Extensions::default())
}

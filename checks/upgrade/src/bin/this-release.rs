//! The `superbuilder` command as it is.

fn main() -> std::process::ExitCode {
    superbuilder::main(superbuilder::Extensions::default())
}

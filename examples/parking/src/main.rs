//! The whole `superbuilder` command, with parking.

fn main() -> std::process::ExitCode {
    superbuilder::main(parking::extensions())
}

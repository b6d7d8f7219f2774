//! The `superbuilder` command with one more format.

fn main() -> std::process::ExitCode {
    sb_upgrade_check::NEXT.add_to_program();
    superbuilder::main(superbuilder::Extensions::default())
}

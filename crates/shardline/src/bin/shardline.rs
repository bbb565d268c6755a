//! The program that is released.

fn main() -> std::process::ExitCode {
    shardline::exit_code(shardline::run)
}

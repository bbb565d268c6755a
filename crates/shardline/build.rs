//! A program that can be loaded anywhere has its tables of pointers rewritten at every start, so each process owns a
//! copy of them: 4 MiB of an idle node's memory, much of it for code that it never runs. See journal/201-idle-memory.md.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    if std::env::var("TARGET").is_ok_and(|target| target.ends_with("linux-gnu")) {
        println!("cargo::rustc-link-arg-bins=-no-pie");
        // The kernel can map the code in huge pages only if its addresses and its offsets in the file agree in these.
        println!("cargo::rustc-link-arg-bins=-Wl,-z,max-page-size=0x200000");
    }
}

//! Links a release with `hot-functions.ld`, which places the code that a busy node runs on few pages.
//!
//! The script only orders functions, so an outdated one costs speed and nothing else.
//! `scripts/order-functions.py` regenerates it, and `journal/code-layout.md` has the measurements.

use std::env;

fn main() {
    println!("cargo::rerun-if-changed=hot-functions.ld");
    let get_variable = |name| env::var(name).unwrap_or_default();
    // The default linker of this target is LLD. Others, such as mold, reject the script.
    let flags = get_variable("CARGO_ENCODED_RUSTFLAGS");
    let has_default_linker = get_variable("RUSTC_LINKER").is_empty()
        && !["linker", "-fuse-ld", "--ld-path"].iter().any(|option| flags.contains(option));
    if get_variable("PROFILE") == "release"
        && get_variable("TARGET") == "x86_64-unknown-linux-gnu"
        && has_default_linker
    {
        let directory = get_variable("CARGO_MANIFEST_DIR");
        println!("cargo::rustc-link-arg-bins=-T{directory}/hot-functions.ld");
    }
}

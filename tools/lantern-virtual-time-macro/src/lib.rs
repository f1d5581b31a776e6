//! The test attribute of `lantern-virtual-time`. A procedural macro needs a crate of its own.

use proc_macro::TokenStream;
use quote::quote;
use syn::{ItemFn, parse::Nothing, parse_macro_input};

/// Declares an `async fn` as a test that runs in virtual time and repeats exactly.
#[proc_macro_attribute]
pub fn test(arguments: TokenStream, function: TokenStream) -> TokenStream {
    parse_macro_input!(arguments as Nothing);
    let ItemFn { attrs, vis, mut sig, block } = parse_macro_input!(function);
    sig.asyncness = None;
    quote! {
        #[::core::prelude::v1::test]
        #(#attrs)*
        #vis #sig {
            ::lantern_virtual_time::run_with_seed(0, ::core::pin::pin!(async #block))
        }
    }
    .into()
}

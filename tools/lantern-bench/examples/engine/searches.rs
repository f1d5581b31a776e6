//! Measures the CPU time of each kind of search on a tenant without other load.

use anyhow::Result;
use lantern_node::Node;

use crate::{generator::Generator, report::get_process_cpu_time, send_checked};

/// The first pass fills the caches, and overlaps the merges that the load has left.
const PASS_COUNT: usize = 4;

#[derive(Clone, Copy, Debug)]
pub enum SearchSides {
    Hybrid,
    Text,
    Vector,
}

#[derive(Clone, Copy, Debug)]
pub enum FilterScope {
    None,
    Query,
    /// The top-level filter, to which the BM25 statistics are limited.
    Request,
}

pub async fn measure_searches(
    node: &Node,
    generator: &mut Generator,
    search_count: u32,
) -> Result<()> {
    println!("pass  search  CPU us: no filter  query filter  request filter");
    for pass in 0..PASS_COUNT {
        for sides in [SearchSides::Hybrid, SearchSides::Text, SearchSides::Vector] {
            print!("{pass:4}  {:12}", format!("{sides:?}"));
            for filter in [FilterScope::None, FilterScope::Query, FilterScope::Request] {
                let requests: Vec<_> =
                    (0..search_count).map(|_| generator.generate_search(sides, filter)).collect();
                let start_time = get_process_cpu_time();
                for request in requests {
                    send_checked(node, request).await?;
                }
                print!("{:14}", ((get_process_cpu_time() - start_time) / search_count).as_micros());
            }
            println!();
        }
    }
    Ok(())
}

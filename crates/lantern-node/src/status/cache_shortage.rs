//! Tells the operator that the caches cannot hold the tenants that are queried.

/// Returns a warning if any of `shortages`, which has the missing bytes of each node, is above 0.
pub(super) fn find_shortage_warning(shortages: impl Iterator<Item = u64>) -> Option<String> {
    let shortages = Vec::from_iter(shortages);
    let short_count = shortages.iter().filter(|byte_count| **byte_count > 0).count();
    let max_bytes = *shortages.iter().max().filter(|_| short_count > 0)?;
    Some(format!(
        "The caches of {short_count} of {} nodes are too small by {} in all, and by up to {} on one \
         node, so some tenants' queries read the bucket and may be refused. Raise --cache-limit or add nodes.",
        shortages.len(),
        format_rounded_up(shortages.iter().sum()),
        format_rounded_up(max_bytes),
    ))
}

/// Formats `byte_count` in a unit that `--cache-limit` accepts.
fn format_rounded_up(byte_count: u64) -> String {
    match byte_count < 10 << 30 {
        true => format!("{} MiB", byte_count.div_ceil(1 << 20)),
        false => format!("{} GiB", byte_count.div_ceil(1 << 30)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn warning_has_the_sum_and_the_largest_shortage() {
        assert_eq!(find_shortage_warning([0, 0].into_iter()), None);
        let warning = find_shortage_warning([8 << 30, 0, (3 << 30) + 1].into_iter()).unwrap();
        assert!(
            warning.contains("2 of 3 nodes are too small by 12 GiB in all, and by up to 8192 MiB")
        );
    }
}

//! Times and lists of nodes, as a sentence gives them.

pub(crate) fn time(ms: f64) -> String {
    if ms < 2000.0 { format!("{ms:.0} ms") } else { format!("{:.1} s", ms / 1e3) }
}

pub(crate) fn nodes(ids: &[u32]) -> String {
    let list = |ids: &[u32]| ids.iter().map(u32::to_string).collect::<Vec<_>>().join(", ");
    match ids {
        [id] => format!("node {id}"),
        [first @ .., last] if ids.len() <= 5 => format!("nodes {} and {last}", list(first)),
        _ => format!("{} nodes", ids.len()),
    }
}

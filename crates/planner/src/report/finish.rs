//! The lines of EXPLAIN ANALYZE that say when the nodes finished.

use model::{
    NodeId,
    finish::{Cause, Finish, Tail},
};

use super::explain::time;

pub fn line(finish: &Finish, node_name: &dyn Fn(NodeId) -> String) -> String {
    let &Finish { step, exchange, waves, nodes, half, nine_tenths, all, tail } = finish;
    let part = if exchange == 0 { "Finished".into() } else { format!("Sent to exchange {exchange}") };
    let step = match (step, waves) {
        (0, _) => String::new(),
        (_, 1) => format!(" in step {step}"),
        _ => format!(" in step {step}, over {waves} waves"),
    };
    let [half, nine_tenths, all] = [half, nine_tenths, all].map(time);
    let Tail { last, median_rows, median_cpu_micros, .. } = tail;
    let ratio = |own: u64, median: u64| own.max(1) as f64 / median.max(1) as f64;
    let (rows, cpu) = (ratio(last.rows, median_rows), ratio(last.cpu_micros, median_cpu_micros));
    let cause = match tail.cause() {
        Cause::MoreRows => "had more work",
        Cause::MoreCpu => "was slower",
        Cause::Waiting => "waited",
    };
    format!(
        "  {part}{step}: half of {nodes} at {half}, 90% at {nine_tenths}, all at {all}; the last, {}, {cause} \
         (work {rows:.1} and time on a core {cpu:.1} times the median)",
        node_name(last.node)
    )
}

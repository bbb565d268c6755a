//! Within the engine a node is only its id. Users know it by its name.

use catalog::Snapshot;
use model::{Error, NodeId};

/// The classes of errors that are about the cluster. Others may quote a user's own text, which must stay as it is.
const CLASSES: [&str; 5] = ["40", "53", "55", "58", "XX"];

/// The error as a user is to read it.
pub fn with_node_names(error: &Error, snapshot: &Snapshot) -> Error {
    if !CLASSES.contains(&&error.state.as_str()[..2]) {
        return error.clone();
    }
    let named = |text: &String| replace_ids(text, |node| snapshot.member(node).map(|member| member.name.clone()));
    let mut named_error = Error::new(error.state, named(&error.message));
    named_error = error.detail.iter().map(named).fold(named_error, Error::with_detail);
    named_error = error.context.iter().map(named).fold(named_error, Error::with_context);
    error.hint.iter().fold(named_error, Error::with_hint)
}

fn replace_ids(text: &str, name: impl Fn(NodeId) -> Option<String>) -> String {
    let mut words: Vec<_> = text.split(' ').map(str::to_owned).collect();
    for at in 1..words.len() {
        let id = words[at].trim_end_matches([':', ',', '.']);
        if let Some(name) = id.parse().ok().filter(|_| words[at - 1] == "node").and_then(|id| name(NodeId(id))) {
            words[at] = name + &words[at][id.len()..];
        }
    }
    words.join(" ")
}

#[cfg(test)]
mod tests {
    #[test]
    fn only_the_ids_of_known_nodes_become_names() {
        let named = |text| super::replace_ids(text, |node| (node.0 < 9).then(|| format!("n{}", node.0 + 1)));
        assert_eq!(named("From node 2: shard 2 is on node 3."), "From node n3: shard 2 is on node n4.");
        assert_eq!(named("node 9 or node 1.2.3.4:5"), "node 9 or node 1.2.3.4:5");
    }
}

use health::{Ailment, Monitor};
use model::{Error, NodeId};
use tokio::sync::watch;

/// The node's one [`Monitor`], and the way to wait for it. It is kept here because the transport is the first to learn
/// of a silent peer, gives it its ticks, and is at hand wherever another node is called.
#[derive(Clone, Default)]
pub struct Health(watch::Sender<Monitor>);

impl Health {
    pub fn read<T>(&self, read: impl FnOnce(&Monitor) -> T) -> T {
        read(&self.0.borrow())
    }

    pub fn update<T>(&self, update: impl FnOnce(&mut Monitor) -> T) -> T {
        let mut outcome = None;
        self.0.send_modify(|monitor| outcome = Some(update(monitor)));
        outcome.expect("it has been called")
    }

    /// For news that comes with every answer, and that nobody waits for. Those who wait see it at the next tick.
    pub fn update_quietly(&self, update: impl FnOnce(&mut Monitor)) {
        self.0.send_if_modified(|monitor| {
            update(monitor);
            false
        });
    }

    /// Waits until `find` gives something.
    pub async fn until<T>(&self, mut find: impl FnMut(&Monitor) -> Option<T>) -> T {
        let mut changes = self.0.subscribe();
        loop {
            if let Some(found) = find(&changes.borrow_and_update()) {
                return found;
            }
            changes.changed().await.expect("we hold the sender");
        }
    }

    /// Waits until one of the nodes that `matter` is unwell, and gives the error for work that depended on it.
    pub async fn until_unwell(&self, matters: impl Fn(&NodeId, &Ailment) -> bool) -> Error {
        let blame = |(node, ailment): (&NodeId, &Ailment)| Error::unreachable(*node, ailment);
        self.until(|monitor| monitor.unwell().iter().find(|(node, ailment)| matters(node, ailment)).map(blame)).await
    }

    /// Whether the node is unwell, or has kept some node waiting in the last seconds.
    pub fn is_suspected(&self, node: NodeId) -> bool {
        self.read(|monitor| monitor.is_suspected(node))
    }
}

//! CREATE, ALTER and DROP SUBSCRIPTION.

use std::sync::Arc;

use catalog::{
    Change,
    subscription::{
        Lsn, Subscription, SubscriptionAction, SubscriptionAlteration, SubscriptionChange, subscription_taken,
    },
};
use coordinator::{Coordinator, Outcome, Run, Transaction};
use memory::TheNode;
use model::{ClusterVersion, Error, Result, SqlState};
use sql::{NewSubscription, SubscriptionCommand, SubscriptionVerb};
use timeouts::Deadline;
use tokio::sync::oneshot;

use crate::{
    listing,
    source::{Address, Connection},
};

/// Whether the user may is left to the session.
pub async fn perform(run: &mut Run, transaction: &mut Transaction, command: SubscriptionCommand) -> Result<Outcome> {
    let (done, SubscriptionCommand { name, verb }) = (Outcome::done(command.tag()), command);
    // The source may take minutes to answer, for which other statements can have the ticket.
    run.release_ticket();
    let (old, position) = match (run.view.snapshot.subscription(&name), &verb) {
        (Some(_), SubscriptionVerb::Create(_)) => return Err(subscription_taken(&name)),
        (None, SubscriptionVerb::Create(new)) => return create(run, name, new).await.map(|()| done),
        (None, SubscriptionVerb::Drop { if_exists: true }) => return Ok(done),
        (None, _) => {
            return Err(Error::new(SqlState::UNDEFINED_OBJECT, format!("subscription \"{name}\" does not exist")));
        }
        (Some((old, position)), _) => (old, position.lsn),
    };
    let node = &run.scope.node;
    let alteration = match verb {
        SubscriptionVerb::Create(_) | SubscriptionVerb::Drop { .. } => {
            return remove(node, name, &old).await.map(|()| done);
        }
        SubscriptionVerb::Enable(is_enabled) => SubscriptionAlteration::Enable(is_enabled),
        SubscriptionVerb::Connect(text) => SubscriptionAlteration::Source(Address::parse(&text.0)?.sealed()?),
        SubscriptionVerb::SetSlot(None) if old.is_enabled => {
            let message = "cannot set slot_name = NONE for enabled subscription";
            return Err(Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message));
        }
        SubscriptionVerb::SetSlot(slot) => SubscriptionAlteration::Slot(slot),
        SubscriptionVerb::Skip(text) => match text.map(|text| text.parse::<Lsn>()).transpose()? {
            Some(commit) if commit < position => {
                let message =
                    format!("the transaction at {commit} lies before the subscription's position, {position}");
                return Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, message));
            }
            skipped => SubscriptionAlteration::Skip(skipped),
        },
        SubscriptionVerb::Refresh { copies_data } => {
            let mut source = connect(node, &Address::opened(&old.source)?, old.id).await?;
            if let (None, Some(slot)) = (old.system, &old.slot) {
                let met = SubscriptionAlteration::Meet(source.identify().await?.0, existing(&mut source, slot).await?);
                transaction.change(change(name.clone(), old.id, SubscriptionAction::Alter(met)));
            }
            // A table that changes between the two is then in the list as it is after the change.
            let at = source.log_end(&old).await?;
            listing::refresh(&run.view.snapshot, &mut source, &old, copies_data, at).await?
        }
    };
    let change = change(name, old.id, SubscriptionAction::Alter(alteration));
    run.view.snapshot.with_uncommitted(std::slice::from_ref(&change))?;
    transaction.change(change);
    Ok(done)
}

async fn create(run: &Run, name: String, new: &NewSubscription) -> Result<()> {
    if run.view.snapshot.cluster_version() < ClusterVersion::V8 {
        return Err(Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, "subscriptions need cluster version 8")
            .with_hint("Finish the upgrade first."));
    }
    let node = &run.scope.node;
    let (address, id, slot) = (Address::parse(&new.connection.0)?, rand::random(), &new.slot);
    let mut subscription = Subscription {
        id,
        generation: 0,
        source: address.sealed()?,
        system: None,
        publications: new.publications.clone(),
        slot: Some(slot.clone()),
        is_enabled: new.is_enabled,
        tables: Vec::new(),
        refreshed_at: Lsn(0),
        skipped: None,
    };
    let creation = |it: &Subscription, at| change(name.clone(), id, SubscriptionAction::Create(it.clone(), at));
    if !new.connects {
        return commit(node, creation(&subscription, Lsn(0))).await;
    }
    let mut source = connect(node, &address, id).await?;
    (subscription.system, subscription.refreshed_at) =
        source.identify().await.map(|(system, end)| (Some(system), end))?;
    subscription.tables = listing::first(&run.view.snapshot, &mut source, &new.publications, new.copies_data).await?;
    run.view.snapshot.with_uncommitted(&[creation(&subscription, Lsn(0))])?;
    if !new.creates_slot {
        return commit(node, creation(&subscription, existing(&mut source, slot).await?)).await;
    }
    if source.confirmed_by(slot).await?.is_some() {
        let message = format!("replication slot \"{slot}\" already exists on the source");
        return Err(Error::new(SqlState::DUPLICATE_OBJECT, message));
    }
    // A slot that nobody reads fills the source's disk. So the long wait is for a temporary one, and the rest cannot be canceled.
    let temporary = source.create_temporary_slot("nothing").await?;
    let ((answer, answered), node) = (oneshot::channel(), Arc::clone(node));
    memory::spawn(TheNode, async move {
        let made = record_with_slot(&node, &name, &subscription, source, temporary).await;
        if let Err(Ok(())) = answer.send(made)
            && let Err(error) = remove(&node, name, &subscription).await
        {
            tracing::warn!(%error, "a subscription whose creation was canceled could not be dropped");
        }
    });
    answered.await.map_err(Error::internal)?
}

/// The record comes first, so that whichever step fails, a lasting slot has a subscription that DROP can remove it with.
async fn record_with_slot(
    node: &Coordinator,
    name: &str,
    new: &Subscription,
    mut source: Connection,
    (temporary, position): (String, Lsn),
) -> Result<()> {
    let act = async |action| commit(node, change(name.into(), new.id, action)).await;
    let unfinished = |error: Error| error.with_hint("If the subscription exists, drop it and create it again.");
    let recorded = act(SubscriptionAction::Create(Subscription { is_enabled: false, ..new.clone() }, position)).await;
    recorded.map_err(|error| if error.state == SqlState::COMPLETION_UNKNOWN { unfinished(error) } else { error })?;
    let kept = source.keep_slot(&temporary, new.slot.as_deref().unwrap_or_default()).await;
    drop(source);
    let Err(error) = kept else {
        let enable = SubscriptionAction::Alter(SubscriptionAlteration::Enable(true));
        return if new.is_enabled { act(enable).await.map_err(unfinished) } else { Ok(()) };
    };
    // Unless the source has refused, it may have made the slot.
    let undone = match error.state {
        SqlState::CONNECTION_FAILURE => remove(node, name.into(), new).await,
        _ => act(SubscriptionAction::Drop).await,
    };
    Err(if undone.is_ok() { error } else { unfinished(error) })
}

/// The slot goes first, so that none is left behind whichever step fails. The statement can then be repeated.
async fn remove(node: &Coordinator, name: String, old: &Subscription) -> Result<()> {
    let drop_slot = async |slot: &str| {
        let mut source = connect(node, &Address::opened(&old.source)?, old.id).await?;
        source.log_end(old).await?;
        commit(node, change(name.clone(), old.id, SubscriptionAction::Alter(SubscriptionAlteration::Enable(false))))
            .await?;
        // An applier that has not yet heard of that may take the slot once more.
        for is_last in [false, false, true] {
            if source.confirmed_by(slot).await?.is_none() {
                break;
            }
            source.evict(slot, old.id).await?;
            match source.drop_slot(slot).await {
                Err(error) if error.state == SqlState::OBJECT_IN_USE && !is_last => {
                    source = connect(node, &Address::opened(&old.source)?, old.id).await?
                }
                dropped => return dropped,
            }
        }
        Ok(())
    };
    if let Some(slot) = &old.slot {
        let hint = "To drop it without its slot, DISABLE it, and then SET (slot_name = NONE).";
        drop_slot(slot).await.map_err(|error: Error| error.with_hint(hint))?;
    }
    commit(node, change(name, old.id, SubscriptionAction::Drop)).await
}

/// The position of a slot that somebody else has made.
async fn existing(source: &mut Connection, slot: &str) -> Result<Lsn> {
    source.confirmed_by(slot).await?.ok_or_else(|| {
        let message = format!("the source's database has no replication slot \"{slot}\" that uses pgoutput");
        Error::new(SqlState::UNDEFINED_OBJECT, message)
    })
}

async fn connect(node: &Coordinator, address: &Address, id: u64) -> Result<Connection> {
    Connection::open(address, id, &node.governor.account()).await
}

fn change(name: String, id: u64, action: SubscriptionAction) -> Change {
    Change::Subscription(Box::new(SubscriptionChange { name, id, action }))
}

/// Apart from the statement's transaction, and with patience of its own: the wait for the source may have used that up.
async fn commit(node: &Coordinator, change: Change) -> Result<()> {
    let catalog = &node.catalog;
    Deadline::default()
        .within(async { catalog.commit(&catalog.begin_write().await?, vec![change]).await.map(drop) })
        .await
}

//! CREATE, ALTER and DROP SUBSCRIPTION.

use catalog::{
    Change,
    subscription::{
        Lsn, SubscribedTable, Subscription, SubscriptionAction, SubscriptionAlteration, SubscriptionChange,
        subscription_taken,
    },
};
use coordinator::{Outcome, Run, Transaction};
use model::{ClusterVersion, Error, Result, SqlState};
use sql::{NewSubscription, SubscriptionCommand, SubscriptionVerb};
use timeouts::Deadline;

use crate::{
    relations,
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
        (Some(old), _) => old,
    };
    let alteration = match verb {
        SubscriptionVerb::Create(_) | SubscriptionVerb::Drop { .. } => {
            return remove(run, name, &old).await.map(|()| done);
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
            let mut source = connect(run, &Address::opened(&old.source)?, old.id).await?;
            if let (None, Some(slot)) = (old.system, &old.slot) {
                let met = SubscriptionAlteration::Meet(source.identify().await?.0, existing(&mut source, slot).await?);
                transaction.change(change(name.clone(), old.id, SubscriptionAction::Alter(met)));
            }
            // A table that changes between the two is then in the list as it is after the change.
            let at = source.log_end(&old).await?;
            SubscriptionAlteration::Refresh {
                tables: list(run, &mut source, &old.publications, copies_data).await?,
                at,
            }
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
        return commit(run, creation(&subscription, Lsn(0))).await;
    }
    let mut source = connect(run, &address, id).await?;
    (subscription.system, subscription.refreshed_at) =
        source.identify().await.map(|(system, end)| (Some(system), end))?;
    subscription.tables = list(run, &mut source, &new.publications, new.copies_data).await?;
    run.view.snapshot.with_uncommitted(&[creation(&subscription, Lsn(0))])?;
    let position = if new.creates_slot { source.create_slot(slot).await? } else { existing(&mut source, slot).await? };
    let committed = commit(run, creation(&subscription, position)).await;
    // A slot that nobody reads fills the source's disk.
    if new.creates_slot
        && let Err(error) = &committed
        && (error.state == SqlState::COMPLETION_UNKNOWN || source.drop_slot(slot).await.is_err())
    {
        return Err(error
            .clone()
            .with_hint(format!("Unless the subscription exists, drop slot \"{slot}\" on the source.")));
    }
    committed
}

/// The slot goes first, so that none is left behind whichever step fails. The statement can then be repeated.
async fn remove(run: &Run, name: String, old: &Subscription) -> Result<()> {
    let drop_slot = async |slot: &str| {
        let mut source = connect(run, &Address::opened(&old.source)?, old.id).await?;
        source.log_end(old).await?;
        commit(run, change(name.clone(), old.id, SubscriptionAction::Alter(SubscriptionAlteration::Enable(false))))
            .await?;
        // An applier that has not yet heard of that may take the slot once more.
        for is_last in [false, false, true] {
            if source.confirmed_by(slot).await?.is_none() {
                break;
            }
            source.evict(slot, old.id).await?;
            match source.drop_slot(slot).await {
                Err(error) if error.state == SqlState::OBJECT_IN_USE && !is_last => {
                    source = connect(run, &Address::opened(&old.source)?, old.id).await?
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
    commit(run, change(name, old.id, SubscriptionAction::Drop)).await
}

/// The position of a slot that somebody else has made.
async fn existing(source: &mut Connection, slot: &str) -> Result<Lsn> {
    source.confirmed_by(slot).await?.ok_or_else(|| {
        let message = format!("the source's database has no replication slot \"{slot}\" that uses pgoutput");
        Error::new(SqlState::UNDEFINED_OBJECT, message)
    })
}

async fn connect(run: &Run, address: &Address, id: u64) -> Result<Connection> {
    Connection::open(address, id, &run.scope.node.governor.account()).await
}

/// The published tables, each of which must be here too.
async fn list(
    run: &Run,
    source: &mut Connection,
    publications: &[String],
    copies_data: bool,
) -> Result<Vec<SubscribedTable>> {
    let tables = source.published(publications).await?.into_iter().map(|it| {
        let SubscribedTable { name, columns, .. } = &it.table;
        relations::check_columns(name, columns, &relations::local_columns(&run.view.snapshot, name)?)?;
        Ok(SubscribedTable { is_copied: !copies_data, ..it.table })
    });
    tables.collect()
}

fn change(name: String, id: u64, action: SubscriptionAction) -> Change {
    Change::Subscription(Box::new(SubscriptionChange { name, id, action }))
}

/// Apart from the statement's transaction, and with patience of its own: the wait for the source may have used that up.
async fn commit(run: &Run, change: Change) -> Result<()> {
    let catalog = &run.scope.node.catalog;
    Deadline::default()
        .within(async { catalog.commit(&catalog.begin_write().await?, vec![change]).await.map(drop) })
        .await
}

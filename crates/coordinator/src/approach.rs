//! How a statement's next attempt differs from the one that has failed, apart from its nodes (journal 4252).
//!
//! `Cause::of` says why an attempt failed, and `Approach::after` what to do without. Neither has I/O. Each cause that is no
//! node's fault takes something out of the approach, or is counted by the ticket, so a statement cannot go round in circles.

use model::{Error, NodeId, SqlState};
use planner::{Technique, Techniques};

/// A statement starts again for so many slow nodes at most. If there are more, it is not their fault.
const MOST_STRAGGLERS: usize = 2;

/// What a statement's attempts may still use.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Approach {
    /// Beside those that the session has switched off.
    pub without: Techniques,
    pub uses_groups: bool,
    pub uses_derived: bool,
    pub keeps_work: bool,
    /// This node has failed an attempt, because it could not get a file that it lacks.
    pub lacks_files: bool,
    /// How many more attempts it may drop to go around a slow node.
    pub stragglers_left: usize,
}

/// What the planner or the keeper of work says of an error.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    /// The kept work is of no use, and has been dropped.
    KeptWorkLost,
    /// So it has been, and keeping more would not work either.
    CannotKeep,
    /// A sum or a condition that was computed early has overflowed, perhaps on a row that is no part of the answer.
    EarlyOverflow,
}

/// What is known of a failed attempt beside its error.
#[derive(Clone, Copy, Default)]
pub struct Evidence {
    pub flaw: Option<Flaw>,
    /// It ran within a replica group.
    pub was_in_group: bool,
    /// It was planned without the query's barriers.
    pub saw_hidden_rows: bool,
    /// A derived table may be at fault.
    pub doubts_derived: bool,
    /// Others were in its way, and it may still wait for them.
    pub could_run_alone: bool,
    /// The statement itself has been stopped, as the largest on this node is.
    pub is_stopped: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Cause {
    Flaw(Flaw),
    TooMuchToFetch,
    /// If the row counts and the reader may see it, it fails again where the query has the condition.
    EarlyFilter,
    /// All nodes together have three times the room of a replica group.
    GroupTooSmall,
    Straggler(NodeId),
    Crowded,
    DerivedTable,
    /// With whether it is this node, for want of a file.
    Node(NodeId, bool),
    /// No other attempt could help.
    Statement,
}

impl Cause {
    /// What is certain goes before what is only possible. `me` is the coordinator.
    pub fn of(error: &Error, evidence: Evidence, me: NodeId) -> Self {
        let lacks_room = matches!(error.state, SqlState::OUT_OF_MEMORY | SqlState::DISK_FULL) && !evidence.is_stopped;
        // What an expression can raise is not listed, so that no new function can be forgotten.
        let may_be_of_a_row = !matches!(&error.state.as_str()[..2], "23" | "40" | "57" | "58") && !evidence.is_stopped;
        match (error.state, error.culprit) {
            _ if let Some(flaw) = evidence.flaw => Self::Flaw(flaw),
            (SqlState::TOO_MUCH_TO_FETCH, _) => Self::TooMuchToFetch,
            (SqlState::FAILED_EARLY, _) => Self::EarlyFilter,
            (SqlState::STRAGGLER, Some(slow)) => Self::Straggler(slow),
            _ if evidence.was_in_group && lacks_room => Self::GroupTooSmall,
            _ if evidence.could_run_alone && !evidence.is_stopped => Self::Crowded,
            _ if evidence.doubts_derived => Self::DerivedTable,
            (_, Some(node)) => Self::Node(node, node == me && (error.is_bad_replica || error.is_local_to_files())),
            (_, None) if evidence.saw_hidden_rows && may_be_of_a_row => Self::EarlyFilter,
            (_, None) => Self::Statement,
        }
    }

    /// Whether the error only tells the coordinator what to do, and would mean nothing to the client.
    pub fn is_internal(self) -> bool {
        matches!(
            self,
            Self::Flaw(Flaw::KeptWorkLost | Flaw::CannotKeep)
                | Self::TooMuchToFetch
                | Self::EarlyFilter
                | Self::Straggler(_)
        )
    }
}

impl Default for Approach {
    fn default() -> Self {
        Self {
            without: Techniques::default(),
            uses_groups: true,
            uses_derived: true,
            keeps_work: true,
            lacks_files: false,
            stragglers_left: MOST_STRAGGLERS,
        }
    }
}

impl Approach {
    /// A statement may run several queries. What one has learnt of its own plan does not bind the next.
    pub fn for_next_query(self) -> Self {
        Self { uses_derived: true, keeps_work: true, ..self }
    }

    /// The next attempt may need all the room that there is.
    pub fn after_any(self, was_in_group: bool) -> Self {
        Self { uses_groups: self.uses_groups && !was_in_group, ..self }
    }

    /// None if the error is the client's.
    pub fn after(self, cause: Cause, was_in_group: bool) -> Option<Self> {
        // After the plan's own fault, a replica group is as good as before.
        let without = |technique| Self { without: self.without.with(technique), ..self };
        let wide = self.after_any(was_in_group);
        Some(match cause {
            Cause::TooMuchToFetch => without(Technique::PointLookups),
            Cause::EarlyFilter => without(Technique::EarlyFilters),
            Cause::Flaw(Flaw::EarlyOverflow) => {
                Self { without: self.without.with(Technique::EarlyAggregation).with(Technique::EarlyFilters), ..wide }
            }
            Cause::Flaw(Flaw::CannotKeep) => Self { keeps_work: false, ..wide },
            Cause::Flaw(Flaw::KeptWorkLost) | Cause::GroupTooSmall | Cause::Crowded => wide,
            Cause::Straggler(_) => Self { stragglers_left: self.stragglers_left.saturating_sub(1), ..wide },
            Cause::DerivedTable => Self { uses_derived: false, ..wide },
            Cause::Node(_, lacks_files) => Self { lacks_files: self.lacks_files || lacks_files, ..wide },
            Cause::Statement => return None,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ME: NodeId = NodeId(1);
    const OTHER: NodeId = NodeId(2);

    fn cause(state: SqlState, culprit: Option<NodeId>, evidence: Evidence) -> Cause {
        let error = Error::new(state, "it failed");
        Cause::of(&culprit.map_or(error.clone(), |node| error.blaming(node)), evidence, ME)
    }

    #[test]
    fn a_lack_of_room_leaves_the_group_then_waits_for_others_and_then_spares_the_node() {
        let all = Evidence { was_in_group: true, could_run_alone: true, ..Evidence::default() };
        let evidence = [all, Evidence { was_in_group: false, ..all }, Evidence::default()];
        assert_eq!(
            evidence.map(|it| cause(SqlState::DISK_FULL, Some(OTHER), it)),
            [Cause::GroupTooSmall, Cause::Crowded, Cause::Node(OTHER, false)]
        );
        assert_eq!(cause(SqlState::OUT_OF_MEMORY, None, Evidence { is_stopped: true, ..all }), Cause::Statement);
    }

    #[test]
    fn an_error_that_a_hidden_row_may_have_raised_never_reaches_the_client() {
        let hidden = Evidence { saw_hidden_rows: true, ..Evidence::default() };
        assert_eq!(cause(SqlState::INVALID_ENCODING, None, hidden), Cause::EarlyFilter);
        assert_eq!(cause(SqlState::QUERY_CANCELED, None, hidden), Cause::Statement);
        assert_eq!(cause(SqlState::INVALID_ENCODING, None, Evidence::default()), Cause::Statement);
    }

    #[test]
    fn each_fault_of_the_plan_takes_something_away_and_only_some_leave_the_group() {
        let first = Approach::default();
        for (cause, stays_in_group) in [
            (Cause::TooMuchToFetch, true),
            (Cause::EarlyFilter, true),
            (Cause::Flaw(Flaw::EarlyOverflow), false),
            (Cause::Flaw(Flaw::CannotKeep), false),
            (Cause::Straggler(OTHER), false),
            (Cause::DerivedTable, false),
            (Cause::Node(ME, true), false),
        ] {
            assert_ne!(first.after(cause, false).unwrap(), first, "{cause:?}");
            assert_eq!(first.after(cause, true).unwrap().uses_groups, stays_in_group, "{cause:?}");
        }
        assert_eq!(first.after(Cause::Statement, false), None);
    }
}

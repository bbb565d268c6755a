//! A WITH query that nothing reads is never computed. So it takes no privilege to select from what it names, as in PostgreSQL.

use model::{Result, acl::Privileges};

use super::QueryBinder;
use crate::rights::{Need, Secured};

#[derive(Default)]
pub struct WithNeeds {
    /// One for each WITH query that has been bound.
    held_back: Vec<HeldBack>,
    /// Those that are being bound, outermost first.
    open: Vec<usize>,
}

#[derive(Default)]
struct HeldBack {
    needs: Vec<Need>,
    /// The WITH queries that it reads.
    reads: Vec<usize>,
}

impl QueryBinder<'_> {
    /// Binds a WITH query, and gives the number that `read_with_query` takes.
    pub fn holding_needs_back<T>(&mut self, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<(T, usize)> {
        // It could name a column of an enclosing query, whose need arises only at the first mention.
        let unread = self.unread.iter().map(|(table, _)| Secured::of(table));
        let enclosing = Vec::from_iter(unread.chain(self.column_rights.objects()).filter(|_| !self.blocks.is_empty()));
        let (number, earlier) = (self.with_needs.held_back.len(), self.resolver.needs.borrow().len());
        self.with_needs.held_back.push(HeldBack::default());
        self.with_needs.open.push(number);
        let bound = bind(self);
        self.with_needs.open.pop();
        let is_to_read = |need: &mut Need| {
            need.privileges == Some(Privileges::SELECT)
                && matches!(need.object, Secured::Table(_) | Secured::View(_))
                && !enclosing.contains(&need.object)
        };
        let bound = bound?;
        self.with_needs.held_back[number].needs =
            self.resolver.needs.borrow_mut().extract_if(earlier.., is_to_read).collect();
        Ok((bound, number))
    }

    pub fn read_with_query(&mut self, number: usize) {
        let WithNeeds { held_back, open } = &mut self.with_needs;
        if let Some(&reader) = open.last() {
            return held_back[reader].reads.push(number);
        }
        let mut unvisited = vec![number];
        while let Some(number) = unvisited.pop() {
            let HeldBack { needs, reads } = std::mem::take(&mut held_back[number]);
            self.resolver.needs.borrow_mut().extend(needs);
            unvisited.extend(reads);
        }
    }
}

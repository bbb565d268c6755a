use std::{io, sync::Arc};

use model::{Result, role::Attribute};

use super::{State, draft::Draft, rows::Rows};
use crate::{
    User, UserChange,
    records::{Key, Record, Records},
    user::Users,
};

impl State {
    /// A user who has that name already keeps their id, and so their open sessions, objects and privileges.
    pub(super) fn appoint(&mut self, rows: &mut Rows, mut user: User) -> io::Result<()> {
        let mut draft = Draft::default();
        if let Some(old) = draft.user(&self.records, user.name.clone()) {
            let role = Arc::make_mut(&mut user.role);
            role.id = old.id;
            role.attributes = &old.attributes - &[Attribute::NoLogin, Attribute::NoPassword].into();
        }
        draft.put_if_new(&self.records, Key::User(user.name.clone()), Record::User(Arc::new(user)));
        self.publish(rows, draft)
    }
}

impl Draft {
    pub fn change_user(&mut self, base: &Records, change: &UserChange) -> Result<()> {
        let mut users = Vec::from_iter(self.users(base).cloned());
        users.sort_by(|one, other| one.name.cmp(&other.name));
        let key = Key::User(change.name().into());
        match change.outcome(&Users::new(users))? {
            Some(user) => self.put(key, Record::User(user)),
            None => self.remove(base, key),
        }
        Ok(())
    }
}

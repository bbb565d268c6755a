//! The statements on roles, owners and privileges, and what any statement needs of those.

use std::{fmt, sync::Arc};

use model::{
    Error, FullName, Result, Right, SqlState, TableId,
    acl::{Acl, Kind, Privileges},
    role::{Actor, Attribute, EVERYBODY, Role, RoleId},
};

/// The one database has other names too, but this one for every client.
pub const DATABASE: &str = "shardline";

/// What has an owner and grants.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Secured {
    /// By its origin.
    Table(TableId),
    Sequence(TableId),
    View(FullName),
    Function(FullName),
    Schema(String),
    Database,
}

impl Secured {
    pub fn of(table: &model::Table) -> Self {
        if table.properties.is_sequence { Self::Sequence(table.origin) } else { Self::Table(table.origin) }
    }

    pub fn of_view(view: &model::View) -> Self {
        if view.is_function() { Self::Function(view.name.clone()) } else { Self::View(view.name.clone()) }
    }

    pub fn kind(&self) -> Kind {
        match self {
            Self::Table(_) | Self::View(_) => Kind::Table,
            Self::Sequence(_) => Kind::Sequence,
            Self::Function(_) => Kind::Function,
            Self::Schema(_) => Kind::Schema,
            Self::Database => Kind::Database,
        }
    }

    /// As errors call it.
    pub fn kind_name(&self) -> &'static str {
        if let Self::View(_) = self { "view" } else { self.kind().name() }
    }
}

/// Something without which a statement may not run.
#[derive(Clone, Debug)]
pub struct Need {
    /// None asks for ownership.
    pub privileges: Option<Privileges>,
    pub object: Secured,
    pub extent: Extent,
    pub name: String,
    /// As the statement's snapshot has them.
    pub terms: Terms,
    /// As the newest catalog has them, if the object or the view that names it has changed since.
    pub newer_terms: Option<Terms>,
    /// Whether row policies hold for the role.
    pub is_policed: bool,
}

/// Which grants on a table or a view meet a need, beside those on the whole of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Extent {
    Whole,
    AnyColumn,
    /// By its position.
    Column(usize),
}

/// What decides a need in one state of the catalog.
#[derive(Clone, Debug)]
pub struct Terms {
    /// The owner of the view that names the object. None is the statement's own role.
    pub role: Option<RoleId>,
    pub acl: Arc<Acl>,
}

/// An object that another transaction has changed or dropped since the snapshot, as it was last.
pub struct Newer {
    pub acl: Arc<Acl>,
    pub table: Option<Arc<model::Table>>,
    pub view: Option<Arc<model::View>>,
    /// The schema that it has been moved to, with the last grants on that.
    pub moved_to: Option<(String, Arc<Acl>)>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum RoleName {
    Named(String),
    /// `CREATED ROLE name`, as a backup calls a user whose name has come to mean something else.
    Created(String),
    Current,
    Session,
    Public,
}

/// No new role may have such a name. A user from before there were roles can.
pub fn is_reserved(name: &str) -> bool {
    name.starts_with("pg_") || ["public", "none", "cluster", "current_user", "session_user"].contains(&name)
}

/// Who runs a statement.
#[derive(Clone, Debug)]
pub struct Identity {
    pub actor: Actor,
    /// The role before any SET ROLE.
    pub session: Arc<Role>,
    /// In a backup, the name of a built-in role never means a user.
    pub is_restoring: bool,
}

impl Identity {
    pub fn role(&self, name: &RoleName) -> Result<&Arc<Role>> {
        let built_in = |name: &str| self.actor.roles.all().iter().find(|it| it.is_built_in() && it.name == name);
        match name {
            RoleName::Named(name)
                if self.is_restoring
                    && let Some(role) = built_in(name) =>
            {
                Ok(role)
            }
            // A client that is taken on trust has a name, but no role of its own.
            RoleName::Named(name) if *name == self.session.name => self.actor.roles.named(name).or(Ok(&self.session)),
            RoleName::Named(name) | RoleName::Created(name) => self.actor.roles.named(name),
            RoleName::Current => Ok(&self.actor.role),
            RoleName::Session => Ok(&self.session),
            RoleName::Public => Err(Error::new(SqlState::UNDEFINED_OBJECT, "role \"public\" does not exist")),
        }
    }

    pub fn grantee(&self, name: &RoleName) -> Result<RoleId> {
        if *name == RoleName::Public { Ok(EVERYBODY) } else { self.role(name).map(|role| role.id) }
    }

    /// The roles of a DROP OWNED or a REASSIGN OWNED.
    pub fn standing_for(&self, names: &[RoleName]) -> Result<Vec<RoleId>> {
        let id = |name| match self.role(name)? {
            role if self.actor.has_privileges_of(role.id) => Ok(role.id),
            role => Err(model::role::denied(format!("must have the privileges of role \"{}\"", role.name))),
        };
        names.iter().map(id).collect()
    }
}

#[derive(Clone, Debug)]
pub enum UserCommand {
    Create {
        name: String,
        options: Box<RoleOptions>,
    },
    Alter {
        name: RoleName,
        options: Box<RoleOptions>,
    },
    /// No setting means all, and no value resets it.
    Set {
        name: RoleName,
        setting: Option<String>,
        value: Option<String>,
    },
    Drop {
        names: Vec<String>,
        if_exists: bool,
        says_user: bool,
    },
    /// To revoke `admin_option` leaves the membership.
    Membership {
        revokes: bool,
        roles: Vec<RoleName>,
        members: Vec<RoleName>,
        admin_option: bool,
    },
}

#[derive(Clone, Debug, Default)]
pub struct RoleOptions {
    pub password: Option<Password>,
    pub right: Option<Right>,
    pub is_superuser: Option<bool>,
    /// Each with whether it is to hold.
    pub attributes: Vec<(Attribute, bool)>,
    pub member_of: Vec<RoleName>,
    pub members: Vec<RoleName>,
    pub admins: Vec<RoleName>,
}

#[derive(Clone)]
pub struct Password(pub String);

impl fmt::Debug for Password {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("***")
    }
}

/// What a statement does to the owner and the grants of each of its objects.
#[derive(Clone, Debug)]
pub enum AclCommand {
    Grant(Granting),
    /// No creator means the current role.
    Defaults {
        creators: Vec<RoleName>,
        kind: Kind,
        granting: Granting,
    },
    SetOwner(RoleName),
    ReassignOwned {
        from: Vec<RoleName>,
        to: RoleName,
    },
    DropOwned {
        roles: Vec<RoleName>,
        cascade: bool,
    },
}

#[derive(Clone, Debug)]
pub struct Granting {
    pub revokes: bool,
    /// None is ALL.
    pub privileges: Option<Privileges>,
    /// Further privileges, each on these columns.
    pub columns: Vec<(Option<Privileges>, Vec<String>)>,
    pub grantees: Vec<RoleName>,
    /// To revoke it leaves the privilege.
    pub grant_option: bool,
    pub grantor: Option<RoleName>,
    pub cascade: bool,
}

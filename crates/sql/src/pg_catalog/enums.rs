//! Enum types in the catalog.

use std::{fmt::Display, sync::Arc};

use expression::{oids, quote_ident};
use model::{Result, Table, Type, enums::EnumId};

use super::{
    Directory,
    directory::{hashed_oid, oid_of_origin},
    maps::qualified,
    rows::Rows,
};

/// That of a column's type in the catalog. On the wire, an enum type has that of a text.
pub(super) fn type_oid(ty: Type) -> u32 {
    match ty.scalar() {
        Type::Enum(id) if ty.is_array() => hashed_oid(&format!("{}[]", id.origin())),
        Type::Enum(id) => oid_of_origin(id.origin()),
        _ => oids::oid(ty),
    }
}

impl Directory<'_> {
    /// Each with the OIDs of the type and of its arrays.
    fn each_enum(&self, mut visit: impl FnMut(Arc<Table>, [u32; 2]) -> Result<()>) -> Result<()> {
        let described = |&origin| {
            let ty = Type::Enum(EnumId::of(origin)?);
            Some((self.schema.table_by_origin(origin)?, [ty, ty.array()?].map(type_oid)))
        };
        self.names.enums.iter().filter_map(described).try_for_each(|(definition, oids)| visit(definition, oids))
    }

    /// For `pg_type`.
    pub(super) fn enum_types(&self, rows: &mut Rows) -> Result<()> {
        self.each_enum(|definition, [oid, array]| {
            let (schema, owner) = (self.schemas.get(&definition.schema).unwrap_or(&0), self.role_oid(definition.properties.acl().owner));
            let own = (oid, definition.name.clone(), 4, 'e', 'E', 0, array, "enum", 'p');
            let of_arrays = (array, format!("_{}", definition.name), -1, 'b', 'A', oid, 0, "array", 'x');
            [own, of_arrays].into_iter().try_for_each(|(oid, name, length, kind, category, element, array, family, storage)| {
                let [input, output, receive, send] = ["in", "out", "recv", "send"].map(|task| format!("{family}_{task}"));
                #[rustfmt::skip]
                let cells: [&dyn Display; _] = [
                    &oid, &name, schema, &owner, &length, &(length > 0), &kind, &category, &false, &element, &array, &input,
                    &output, &receive, &send, &'i', &storage, &0,
                ];
                rows.add(&cells)
            })
        })
    }

    /// For `pg_enum`.
    pub(super) fn enum_labels(&self, rows: &mut Rows) -> Result<()> {
        self.each_enum(|definition, [oid, _]| {
            let mut labels = definition.properties.labels.iter().flat_map(|labels| labels.names()).zip(1..);
            labels.try_for_each(|(label, place)| {
                rows.add(&[&hashed_oid(&format!("{oid} {label}")), &oid, &place, &label])
            })
        })
    }

    /// Adds them to a map of types.
    pub(super) fn map_enums(
        &self,
        map: &str,
        add: &mut dyn FnMut(&dyn Display, &dyn Display) -> Result<()>,
    ) -> Result<()> {
        self.each_enum(|definition, oids| {
            let name = definition.full_name();
            let has_it = |schema: &&str| self.schema.table(&model::FullName::new(schema, &name.name)).is_some();
            let is_visible = self.lookup_path().find(has_it) == Some(&name.schema);
            let names = Vec::from_iter(
                is_visible.then(|| quote_ident(&name.name).into()).into_iter().chain([qualified(&name)]),
            );
            oids.into_iter().zip(["", "[]"]).try_for_each(|(oid, brackets)| match map {
                "type oid" => names.iter().try_for_each(|name| add(&format!("{name}{brackets}"), &oid)),
                "type name" => add(&oid, &format!("{}{brackets}", names[0])),
                _ => add(&oid, &is_visible),
            })
        })
    }
}

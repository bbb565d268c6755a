//! Our arrays as Arrow's lists, and back.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, ListArray},
    datatypes::{DataType, Field},
};
use expression::array::{from_elements, to_elements};
use model::{Error, Result, Type};

use crate::columns::{self, FIXED_BYTES};

/// `element` is the type of the elements, as in all that follows.
pub fn field(name: String, element: Type) -> Field {
    Field::new_list(name, columns::field(Field::LIST_FIELD_DEFAULT_NAME.into(), element), true)
}

/// A column of arrays, in the layout that `field` promises.
pub fn for_client(arrays: &ArrayRef, element: Type) -> ArrayRef {
    let (elements, offsets) = to_elements(arrays, element);
    let elements = if columns::is_sent_as_text(element) {
        columns::as_text(&elements, element)
    } else {
        columns::with_foreign_infinities(&elements)
    };
    let item = Field::new_list_field(elements.data_type().clone(), true);
    Arc::new(ListArray::new(item.into(), offsets, elements, arrays.nulls().cloned()))
}

/// The type of the arrays for lists of such items.
pub fn sql_type(item: &Field) -> Result<Type> {
    // Any number of such items may stand for one long value.
    if matches!(item.data_type(), DataType::Dictionary(..) | DataType::Utf8View | DataType::BinaryView) {
        return Err(Error::unsupported(format!("an Arrow list of {}", item.data_type())));
    }
    match columns::sql_type(item)? {
        Type::Unknown => Ok(Type::TEXTS),
        element => element.array().ok_or_else(expression::several_dimensions),
    }
}

/// About what a list with these items takes once it is converted.
pub fn bytes(items: &ArrayRef) -> usize {
    // A list of NULLs can claim any length, and sizes are added up.
    items.len().min(u32::MAX as usize) * FIXED_BYTES + items.to_data().get_slice_memory_size().unwrap_or(0)
}

/// A column of lists as one of arrays.
pub fn convert(lists: &ArrayRef, element: Type) -> Result<ArrayRef> {
    let (DataType::List(item) | DataType::LargeList(item) | DataType::FixedSizeList(item, _)) = lists.data_type()
    else {
        return Err(Error::internal("only lists become arrays"));
    };
    let lists = arrow::compute::cast(lists, &DataType::LargeList(item.clone()))?;
    let lists = lists.as_list::<i64>();
    let ends = lists.value_offsets();
    let rows = (0..lists.len()).map(|row| lists.is_valid(row).then(|| ends[row] as usize..ends[row + 1] as usize));
    Ok(from_elements(&columns::convert(lists.values(), element)?, element, rows))
}

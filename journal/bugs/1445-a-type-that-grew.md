# A type that grew by four bytes

A `Parse` with 65,535 parameter types began to get 53200, which `hostile::hoarding` found in CI.

`Type::Array` holds the type of its elements, and that could be a `varchar` with its limit. So `Type` went from 8 bytes to 12, and with it every
column, expression and list of parameters. The lists no longer fitted into what sessions may keep.

An element's length now takes three bytes, and is serialized as before. An assertion at compile time holds `Type` at 8 bytes.

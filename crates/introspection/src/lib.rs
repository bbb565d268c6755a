//! `pg_catalog` and `information_schema`, for tools that browse tables. It never knows a user's rows.

-- The relations that can be said in terms of others. They have the columns that can be true of our tables.

CREATE VIEW pg_catalog.pg_tables AS
SELECT nspname AS schemaname, relname AS tablename, pg_get_userbyid(relowner) AS tableowner, NULL::text AS tablespace,
    relhasindex AS hasindexes, false AS hasrules, relhastriggers AS hastriggers, relrowsecurity AS rowsecurity
FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind IN ('r', 'p');

CREATE VIEW pg_catalog.pg_views AS
SELECT nspname AS schemaname, relname AS viewname, pg_get_userbyid(relowner) AS viewowner,
    pg_get_viewdef(c.oid) AS definition
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind = 'v';

CREATE VIEW pg_catalog.pg_matviews AS
SELECT nspname AS schemaname, relname AS matviewname, pg_get_userbyid(relowner) AS matviewowner, NULL::name AS tablespace,
    relhasindex AS hasindexes, relispopulated AS ispopulated, pg_get_viewdef(c.oid) AS definition
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind = 'm';

CREATE VIEW pg_catalog.pg_stat_user_tables AS
SELECT c.oid AS relid, nspname AS schemaname, relname, greatest(reltuples, 0)::bigint AS n_live_tup
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind IN ('r', 'p');

CREATE VIEW pg_catalog.pg_user AS
SELECT rolname AS usename, oid AS usesysid, rolcreatedb AS usecreatedb, rolsuper AS usesuper, rolreplication AS userepl,
    rolbypassrls AS usebypassrls, rolpassword AS passwd, rolvaliduntil AS valuntil, rolconfig AS useconfig
FROM pg_roles WHERE rolcanlogin;

CREATE VIEW pg_catalog.pg_group AS
SELECT rolname AS groname, r.oid AS grosysid, ARRAY(SELECT member FROM pg_auth_members WHERE roleid = r.oid) AS grolist
FROM pg_roles r WHERE NOT rolcanlogin;

CREATE VIEW information_schema.enabled_roles AS
SELECT rolname AS role_name FROM pg_roles WHERE pg_has_role(oid, 'USAGE');

CREATE VIEW information_schema.applicable_roles AS
SELECT pg_get_userbyid(member) AS grantee, pg_get_userbyid(roleid) AS role_name,
    CASE WHEN admin_option THEN 'YES' ELSE 'NO' END AS is_grantable
FROM pg_auth_members WHERE pg_has_role(member, 'USAGE');

CREATE VIEW information_schema.table_privileges AS
SELECT grantor, grantee, current_database() AS table_catalog, table_schema, table_name, privilege_type, is_grantable,
    CASE privilege_type WHEN 'SELECT' THEN 'YES' ELSE 'NO' END AS with_hierarchy
FROM pg_table_grants();

CREATE VIEW information_schema.role_table_grants AS
SELECT grantor, grantee, current_database() AS table_catalog, table_schema, table_name, privilege_type, is_grantable,
    CASE privilege_type WHEN 'SELECT' THEN 'YES' ELSE 'NO' END AS with_hierarchy
FROM pg_table_grants() WHERE grantee <> 'PUBLIC' OR pg_has_role(grantor, 'USAGE');

CREATE VIEW information_schema.column_privileges AS
SELECT grantor, grantee, current_database() AS table_catalog, table_schema, table_name, column_name, privilege_type, is_grantable
FROM pg_column_grants();

CREATE VIEW information_schema.schemata AS
SELECT current_database() AS catalog_name, nspname AS schema_name, pg_get_userbyid(nspowner) AS schema_owner,
    NULL::text AS default_character_set_catalog, NULL::text AS default_character_set_schema,
    NULL::text AS default_character_set_name, NULL::text AS sql_path
FROM pg_namespace WHERE has_schema_privilege(oid, 'CREATE, USAGE, USAGE WITH GRANT OPTION');

CREATE VIEW information_schema.tables AS
SELECT current_database() AS table_catalog, nspname AS table_schema, relname AS table_name,
    CASE WHEN relpersistence = 't' THEN 'LOCAL TEMPORARY' WHEN relkind IN ('r', 'p') THEN 'BASE TABLE' ELSE 'VIEW' END AS table_type,
    NULL::text AS self_referencing_column_name, NULL::text AS reference_generation,
    NULL::text AS user_defined_type_catalog, NULL::text AS user_defined_type_schema, NULL::text AS user_defined_type_name,
    CASE relkind WHEN 'v' THEN 'NO' ELSE 'YES' END AS is_insertable_into, 'NO' AS is_typed, NULL::text AS commit_action
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind IN ('r', 'p', 'v') AND _is_shown(c.oid);

CREATE VIEW information_schema.views AS
SELECT current_database() AS table_catalog, nspname AS table_schema, relname AS table_name,
    pg_get_viewdef(c.oid) AS view_definition, 'NONE' AS check_option, 'NO' AS is_updatable, 'NO' AS is_insertable_into
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind = 'v' AND _is_shown(c.oid);

CREATE VIEW information_schema.columns AS
SELECT current_database() AS table_catalog, nspname AS table_schema, relname AS table_name, attname AS column_name,
    attnum::int AS ordinal_position, adbin AS column_default,
    CASE WHEN attnotnull THEN 'NO' ELSE 'YES' END AS is_nullable,
    CASE typcategory WHEN 'A' THEN 'ARRAY' WHEN 'E' THEN 'USER-DEFINED' ELSE format_type(atttypid, NULL) END AS data_type,
    (CASE WHEN typname IN ('varchar', 'bpchar') AND atttypmod >= 0 THEN atttypmod - 4 END)::int AS character_maximum_length,
    (CASE WHEN typname IN ('varchar', 'bpchar') AND atttypmod >= 0 THEN (atttypmod - 4) * 4
        WHEN typname IN ('text', 'varchar', 'bpchar') THEN 1073741824 END)::int AS character_octet_length,
    (CASE WHEN typname IN ('int2', 'int4', 'int8') THEN attlen * 8 WHEN typname = 'float4' THEN 24
        WHEN typname = 'float8' THEN 53
        WHEN typname = 'numeric' AND atttypmod >= 0 THEN (atttypmod - 4) / 65536 END)::int AS numeric_precision,
    (CASE WHEN typname = 'numeric' THEN 10 WHEN typcategory = 'N' AND typname <> 'oid' THEN 2 END)::int AS numeric_precision_radix,
    (CASE WHEN typname IN ('int2', 'int4', 'int8') THEN 0
        WHEN typname = 'numeric' AND atttypmod >= 0 THEN (atttypmod - 4) % 65536 END)::int AS numeric_scale,
    (CASE WHEN typname = 'date' THEN 0 WHEN typcategory IN ('D', 'T') AND atttypmod >= 0 THEN atttypmod % 65536
        WHEN typcategory IN ('D', 'T') THEN 6 END)::int AS datetime_precision,
    NULL::text AS interval_type, NULL::text AS character_set_name,
    CASE attcollation WHEN 950 THEN 'C' END AS collation_name,
    NULL::text AS domain_schema, NULL::text AS domain_name,
    current_database() AS udt_catalog, _look_up('schema name', typnamespace) AS udt_schema, typname AS udt_name,
    CASE attidentity WHEN '' THEN 'NO' ELSE 'YES' END AS is_identity,
    CASE attidentity WHEN 'a' THEN 'ALWAYS' WHEN 'd' THEN 'BY DEFAULT' END AS identity_generation,
    'NEVER' AS is_generated, NULL::text AS generation_expression,
    CASE relkind WHEN 'v' THEN 'NO' ELSE 'YES' END AS is_updatable
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace JOIN pg_attribute ON attrelid = c.oid AND attnum > 0
    JOIN pg_type t ON t.oid = atttypid LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
WHERE relkind IN ('r', 'p', 'v') AND _is_shown(c.oid) AND _look_up('is hidden', c.oid || ' ' || attnum) IS NULL;

CREATE VIEW information_schema.table_constraints AS
SELECT current_database() AS constraint_catalog, nspname AS constraint_schema, conname AS constraint_name,
    current_database() AS table_catalog, nspname AS table_schema, relname AS table_name,
    CASE contype WHEN 'p' THEN 'PRIMARY KEY' WHEN 'u' THEN 'UNIQUE' WHEN 'f' THEN 'FOREIGN KEY' ELSE 'CHECK' END
        AS constraint_type,
    'NO' AS is_deferrable, 'NO' AS initially_deferred, CASE WHEN convalidated THEN 'YES' ELSE 'NO' END AS enforced
FROM pg_constraint JOIN pg_class c ON c.oid = conrelid JOIN pg_namespace n ON n.oid = connamespace
UNION ALL
SELECT current_database(), nspname, conname, current_database(), nspname, relname, 'CHECK', 'NO', 'NO', 'YES' FROM pg_not_null_columns;

CREATE VIEW pg_catalog.pg_not_null_columns AS
SELECT nspname, relname, attname, (n.oid || '_' || c.oid || '_' || attnum || '_not_null')::name AS conname
FROM pg_attribute JOIN pg_class c ON c.oid = attrelid JOIN pg_namespace n ON n.oid = relnamespace
WHERE attnotnull AND attnum > 0 AND relkind IN ('r', 'p');

CREATE VIEW information_schema.check_constraints AS
SELECT current_database() AS constraint_catalog, nspname AS constraint_schema, conname AS constraint_name,
    '(' || conbin || ')' AS check_clause
FROM pg_constraint JOIN pg_namespace n ON n.oid = connamespace WHERE contype = 'c'
UNION ALL
SELECT current_database(), nspname, conname, attname || ' IS NOT NULL' FROM pg_not_null_columns;

CREATE VIEW information_schema.key_column_usage AS
SELECT current_database() AS constraint_catalog, nspname AS constraint_schema, conname AS constraint_name,
    current_database() AS table_catalog, nspname AS table_schema, relname AS table_name, attname AS column_name,
    array_position(conkey, attnum) AS ordinal_position,
    array_position(unique_key, confkey[array_position(conkey, attnum)]) AS position_in_unique_constraint
FROM pg_constraint JOIN pg_class c ON c.oid = conrelid JOIN pg_namespace n ON n.oid = connamespace
    JOIN pg_attribute ON attrelid = conrelid
    LEFT JOIN (SELECT indexrelid, indkey[:] AS unique_key FROM pg_index) i ON indexrelid = conindid
WHERE contype <> 'c' AND attnum = ANY (conkey);

CREATE VIEW pg_catalog.pg_sequences AS
SELECT nspname AS schemaname, relname AS sequencename, pg_get_userbyid(relowner) AS sequenceowner,
    seqtypid::regtype AS data_type, seqstart AS start_value, seqmin AS min_value, seqmax AS max_value,
    seqincrement AS increment_by, seqcycle AS cycle, seqcache AS cache_size, pg_sequence_last_value(c.oid) AS last_value
FROM pg_sequence JOIN pg_class c ON c.oid = seqrelid JOIN pg_namespace n ON n.oid = relnamespace;

CREATE VIEW information_schema.sequences AS
SELECT current_database() AS sequence_catalog, nspname AS sequence_schema, relname AS sequence_name,
    format_type(seqtypid, NULL) AS data_type, (typlen * 8)::int AS numeric_precision, 2 AS numeric_precision_radix,
    0 AS numeric_scale, seqstart::text AS start_value, seqmin::text AS minimum_value, seqmax::text AS maximum_value,
    seqincrement::text AS increment, 'NO' AS cycle_option
FROM pg_sequence JOIN pg_class c ON c.oid = seqrelid JOIN pg_namespace n ON n.oid = relnamespace
    JOIN pg_type t ON t.oid = seqtypid
WHERE _is_shown(c.oid) AND c.oid NOT IN (SELECT objid FROM pg_depend WHERE classid = 1259 AND deptype = 'i');

CREATE VIEW information_schema.constraint_column_usage AS
SELECT current_database() AS table_catalog, n.nspname AS table_schema, relname AS table_name, attname AS column_name,
    current_database() AS constraint_catalog, own.nspname AS constraint_schema, conname AS constraint_name
FROM pg_constraint JOIN pg_namespace own ON own.oid = connamespace
    JOIN pg_class c ON c.oid = CASE contype WHEN 'f' THEN confrelid ELSE conrelid END
    JOIN pg_namespace n ON n.oid = relnamespace JOIN pg_attribute ON attrelid = c.oid
WHERE attnum = ANY (coalesce(confkey, conkey));

CREATE VIEW information_schema.referential_constraints AS
SELECT current_database() AS constraint_catalog, n.nspname AS constraint_schema, f.conname AS constraint_name,
    CASE WHEN u.conname IS NOT NULL THEN current_database() END AS unique_constraint_catalog,
    other.nspname AS unique_constraint_schema, u.conname AS unique_constraint_name, 'NONE' AS match_option,
    split_part('NO ACTION,CASCADE,SET NULL,SET DEFAULT', ',', strpos('acnd', f.confupdtype::text)) AS update_rule,
    split_part('NO ACTION,CASCADE,SET NULL,SET DEFAULT', ',', strpos('acnd', f.confdeltype::text)) AS delete_rule
FROM pg_constraint f JOIN pg_namespace n ON n.oid = f.connamespace
    LEFT JOIN pg_constraint u ON u.conindid = f.conindid AND u.conindid <> 0 AND u.contype <> 'f'
    LEFT JOIN pg_namespace other ON other.oid = u.connamespace
WHERE f.contype = 'f';

CREATE VIEW information_schema.routines AS
SELECT '' AS specific_catalog, '' AS specific_schema, '' AS specific_name, '' AS routine_catalog, '' AS routine_schema,
    '' AS routine_name, '' AS routine_type, '' AS data_type, '' AS routine_definition WHERE false;

//! Random grants and statements by random roles. A real PostgreSQL must allow the same ones, and end with the same grants.

use fuzzer::PrivatePostgres;
use rand::{SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::harness::{Client, Cluster, patiently};

const ROUNDS: u64 = 4;
const STEPS: usize = 150;

/// `#` stands for the round, so that each has roles and schemas of its own.
const SETUP: &str = "CREATE ROLE a#; CREATE ROLE b#; CREATE ROLE c# NOINHERIT; CREATE ROLE d#;
    CREATE SCHEMA s# AUTHORIZATION a#; CREATE SCHEMA z# AUTHORIZATION b#; SET search_path = z#, s#;
    GRANT ALL ON SCHEMA s# TO PUBLIC; GRANT USAGE ON SCHEMA z# TO a#, c#;
    SET ROLE a#; CREATE TABLE s#.t (k int, n int CHECK (n > 0)); CREATE VIEW s#.v AS SELECT k, n FROM s#.t;
    GRANT SELECT, UPDATE ON s#.t TO b# WITH GRANT OPTION;
    SET ROLE b#; CREATE TABLE z#.t (k int, n int, u int UNIQUE); CREATE VIEW z#.v AS SELECT k, n FROM s#.v;
    GRANT INSERT, UPDATE, DELETE ON z#.t TO c#;
    SET ROLE a#; CREATE TABLE s#.p AS SELECT k, nullif(k % 3, 0) AS n FROM generate_series(1, 12) k; GRANT SELECT ON s#.p TO PUBLIC;
    ALTER TABLE s#.p ENABLE ROW LEVEL SECURITY;
    SET ROLE b#; CREATE VIEW s#.q AS TABLE s#.p; GRANT SELECT ON s#.q TO PUBLIC; RESET ROLE";

/// Each word in capitals after a `$` is replaced by one of its choices.
const CHOICES: &[(&str, &[&str])] = &[
    ("$STATEMENT", &["$GRANTING", "$GRANTING", "$USING", "$USING", "$USING", "$DEFINING", "$MANAGING", "$HIDING"]),
    (
        "$HIDING",
        &[
            "RESET ROLE; CREATE POLICY p@ ON s#.p $COMMAND TO $GRANTEE USING (k % 5 = @ % 5 OR n = 1)",
            "RESET ROLE; CREATE POLICY p@ ON s#.p AS RESTRICTIVE $COMMAND TO $ROLE USING (n <> @ % 3)",
            "CREATE POLICY p ON s#.p USING (k < ascii(current_user) - 94)",
            "DROP POLICY IF EXISTS p ON s#.p; COMMENT ON TABLE s#.p IS 'x'",
            "ALTER TABLE s#.p FORCE ROW LEVEL SECURITY",
        ],
    ),
    ("$COMMAND", &["", "FOR SELECT", "FOR DELETE"]),
    (
        "$GRANTING",
        &[
            "GRANT $PRIVILEGE ON $RELATION TO $GRANTEE $OPTION",
            "GRANT $PRIVILEGE ON $RELATION TO $ROLE WITH GRANT OPTION",
            "REVOKE $ONLY $SINGLE ON $RELATION FROM $GRANTEE $CASCADE",
            "GRANT $USAGE ON SCHEMA $SCHEMA TO $GRANTEE $OPTION",
            "REVOKE $ONLY $USAGE ON SCHEMA $SCHEMA FROM $ROLE $CASCADE",
        ],
    ),
    (
        "$USING",
        &[
            "SELECT count(*) FROM $RELATION",
            "SELECT 1 FROM $RELATION x WHERE EXISTS (SELECT 1 FROM $RELATION y WHERE x.k = y.k)",
            "EXPLAIN SELECT * FROM $RELATION",
            "INSERT INTO $TABLE VALUES (1, 1)",
            "INSERT INTO $TABLE SELECT k, n FROM $RELATION LIMIT 1",
            "UPDATE $TABLE SET k = 2",
            "UPDATE $TABLE SET n = n + 1",
            "UPDATE $TABLE x SET n = y.n FROM $RELATION y WHERE y.k = 7",
            "DELETE FROM $TABLE",
            "DELETE FROM $TABLE x WHERE EXISTS (SELECT 1 WHERE x.k = 1)",
            "EXPLAIN DELETE FROM $TABLE WHERE k = 1",
            "TRUNCATE $TABLE",
            "INSERT INTO $TABLE VALUES (1, 1) RETURNING $RETURNED",
            "UPDATE $TABLE SET k = 2 RETURNING $RETURNED",
            "DELETE FROM $TABLE RETURNING $RETURNED",
            "INSERT INTO z#.t VALUES (1, 1) ON CONFLICT DO NOTHING",
            "INSERT INTO z#.t VALUES (1, 1) ON CONFLICT (u) DO NOTHING",
            "INSERT INTO z#.t VALUES (1, 1) ON CONFLICT (u) DO UPDATE SET n = 2",
            "MERGE INTO $TABLE x USING (SELECT 1 AS k) y ON x.k = y.k WHEN MATCHED THEN DELETE",
            "MERGE INTO $TABLE x USING (SELECT 1 AS k) y ON x.k = y.k WHEN MATCHED THEN UPDATE SET n = 3 \
             WHEN NOT MATCHED THEN INSERT VALUES (1, 1)",
        ],
    ),
    (
        "$DEFINING",
        &[
            "CREATE TABLE $SCHEMA.new@ (LIKE $RELATION)",
            "CREATE TABLE new@ AS SELECT * FROM $RELATION",
            "CREATE OR REPLACE VIEW $SCHEMA.v AS SELECT k, n FROM $TABLE",
            "DROP TABLE s#.t CASCADE; CREATE TABLE s#.t (k int, n int)",
            "ALTER TABLE z#.t RENAME TO away; ALTER TABLE z#.away RENAME TO t",
            "ALTER TABLE $TABLE ALTER k SET DEFAULT 1",
            "COMMENT ON TABLE $TABLE IS 'x'",
            "COMMENT ON SCHEMA $SCHEMA IS 'x'",
            "CREATE INDEX ON $TABLE (k)",
            "CREATE SCHEMA new@#",
            "CREATE TEMP TABLE scratch (k int); DROP TABLE scratch",
        ],
    ),
    (
        "$MANAGING",
        &[
            "GRANT $ROLE TO $ROLE",
            "GRANT $ROLE TO $ROLE WITH ADMIN OPTION",
            "RESET ROLE; GRANT $ROLE TO $ROLE",
            "REVOKE $ROLE FROM $ROLE",
            "REVOKE ADMIN OPTION FOR $ROLE FROM $ROLE",
            "GRANT pg_$ALL_all_data TO $ROLE",
            "RESET ROLE; GRANT $PRIVILEGE ON ALL TABLES IN SCHEMA $SCHEMA TO $GRANTEE",
            "RESET ROLE; GRANT CREATE ON DATABASE postgres TO $ROLE",
            "ALTER TABLE $RELATION OWNER TO $ROLE",
            "ALTER SCHEMA $SCHEMA OWNER TO $ROLE",
            "ALTER DEFAULT PRIVILEGES FOR ROLE $ROLE $WITHIN GRANT $PRIVILEGE ON TABLES TO $GRANTEE",
            "RESET ROLE; ALTER DEFAULT PRIVILEGES FOR ROLE $ROLE $WITHIN GRANT $PRIVILEGE ON TABLES TO $ROLE $OPTION",
            "ALTER DEFAULT PRIVILEGES FOR ROLE $ROLE $WITHIN REVOKE SELECT ON TABLES FROM $GRANTEE",
            "ALTER DEFAULT PRIVILEGES FOR ROLE $ROLE GRANT USAGE ON SCHEMAS TO $GRANTEE",
            "REASSIGN OWNED BY $ROLE TO $ROLE",
            // PostgreSQL also revokes this on each column, and so refuses it to one who may grant only DELETE.
            "RESET ROLE; REVOKE $ONLY ALL ON $RELATION FROM $GRANTEE $CASCADE",
            "RESET ROLE; DROP OWNED BY d# $CASCADE",
            "DROP ROLE d#; CREATE ROLE d#",
        ],
    ),
    ("$RELATION", &["$TABLE", "$SCHEMA.v"]),
    ("$TABLE", &["s#.t", "$SCHEMA.t", "t"]),
    ("$WITHIN", &["", "IN SCHEMA $SCHEMA"]),
    ("$SCHEMA", &["s#", "z#"]),
    ("$GRANTEE", &["$ROLE", "$ROLE", "$ROLE", "PUBLIC"]),
    ("$ROLE", &["a#", "b#", "c#", "d#"]),
    ("$PRIVILEGE", &["$SINGLE", "$SINGLE", "$SINGLE", "ALL"]),
    ("$SINGLE", &["SELECT", "SELECT", "INSERT", "UPDATE", "DELETE", "TRUNCATE"]),
    ("$USAGE", &["USAGE", "CREATE", "ALL"]),
    ("$OPTION", &["", "WITH GRANT OPTION"]),
    ("$ONLY", &["", "", "GRANT OPTION FOR"]),
    ("$CASCADE", &["", "CASCADE"]),
    ("$ALL", &["read", "write"]),
    ("$RETURNED", &["1", "k", "*"]),
];

/// These go before `CHOICES`.
const ON_COLUMNS: &[(&str, &[&str])] = &[
    ("$STATEMENT", &["$NARROWING", "$NARROWING", "$NARROWING", "$NAMING", "$NAMING", "$NAMING", "$USING", "$MANAGING"]),
    (
        "$NARROWING",
        &[
            "RESET ROLE; GRANT $NARROW ($COLUMNS) ON $RELATION TO $GRANTEE",
            "RESET ROLE; GRANT SELECT ($COLUMNS), $NARROW ($FIELD) ON $RELATION TO $ROLE $OPTION",
            "RESET ROLE; GRANT ALL ($FIELD) ON $RELATION TO $ROLE",
            "RESET ROLE; GRANT DELETE, SELECT ($FIELD) ON $TABLE TO $ROLE",
            "RESET ROLE; REVOKE $NARROW ON $RELATION FROM $GRANTEE $CASCADE",
            "GRANT $NARROW ($FIELD) ON $RELATION TO $GRANTEE",
            "REVOKE $ONLY $NARROW ($FIELD) ON $RELATION FROM $GRANTEE $CASCADE",
        ],
    ),
    (
        "$NAMING",
        &[
            "SELECT $FIELD FROM $RELATION",
            "SELECT $FIELD FROM $RELATION WHERE $FIELD > 0 ORDER BY $FIELD",
            "SELECT 1 FROM (SELECT * FROM $RELATION) x",
            "SELECT p FROM $RELATION x (p, q)",
            "SELECT to_json(x) FROM $RELATION x",
            "SELECT 1 FROM $RELATION x JOIN $RELATION y USING ($FIELD)",
            "SELECT 1 FROM $RELATION x NATURAL JOIN (SELECT 1 AS $FIELD) y",
            "WITH w AS (SELECT $FIELD FROM $RELATION) SELECT * FROM w, w x",
            "SELECT sum($FIELD) OVER (ORDER BY $FIELD) FROM $RELATION",
            "SELECT (SELECT x.$FIELD) FROM $RELATION x",
            "INSERT INTO $TABLE ($FIELD) VALUES (1)",
            "INSERT INTO $TABLE VALUES (1) RETURNING $FIELD",
            "INSERT INTO $TABLE DEFAULT VALUES",
            "UPDATE $TABLE SET $FIELD = 1 WHERE $FIELD = 5 RETURNING $FIELD",
            "UPDATE $TABLE SET $FIELD = $FIELD",
            "DELETE FROM $TABLE WHERE $FIELD = 9",
            "MERGE INTO $TABLE x USING (SELECT 1 AS j) y ON x.$FIELD = j WHEN NOT MATCHED THEN INSERT ($FIELD) VALUES (1)",
        ],
    ),
    ("$NARROW", &["SELECT", "SELECT", "INSERT", "UPDATE"]),
    ("$COLUMNS", &["$FIELD", "k, n"]),
    ("$FIELD", &["k", "n"]),
];

/// PostgreSQL sorts some lists by OID, so the order of their items does not count.
pub const GRANTS: &str = "SELECT concat_ws(' ', name, pg_get_userbyid(owner), acl IS NULL, item) FROM (
        SELECT nspname || '.' || relname AS name, relowner AS owner, relacl::text[] AS acl
        FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname ~ '#$' AND relkind IN ('r', 'v', 'm')
        UNION ALL SELECT concat_ws('.', nspname, relname, attname), relowner, attacl::text[]
        FROM pg_attribute JOIN pg_class c ON c.oid = attrelid JOIN pg_namespace n ON n.oid = relnamespace
        WHERE nspname ~ '#$' AND attacl IS NOT NULL
        UNION ALL SELECT nspname, nspowner, nspacl::text[] FROM pg_namespace WHERE nspname ~ '#$'
        UNION ALL SELECT defaclnamespace::regnamespace::text || defaclobjtype::text, defaclrole, defaclacl::text[]
        FROM pg_default_acl WHERE pg_get_userbyid(defaclrole) ~ '#$'
        UNION ALL SELECT pg_get_userbyid(roleid) || admin_option::text, member, NULL
        FROM pg_auth_members WHERE pg_get_userbyid(member) ~ '#$'
    ) objects LEFT JOIN unnest(acl) item ON true";

const ANSWERS: &[&str] = &[
    "SELECT rolname, nspname, relname, p, has_table_privilege(r.oid, c.oid, p)
        FROM pg_roles r, pg_class c JOIN pg_namespace n ON n.oid = relnamespace,
            unnest(ARRAY['select', 'INSERT, DELETE', 'TRUNCATE', 'UPDATE WITH GRANT OPTION']) p
        WHERE rolname ~ '#$' AND nspname ~ '#$' AND relkind IN ('r', 'v')",
    "SELECT rolname, nspname, p, has_schema_privilege(rolname, nspname, p), has_database_privilege(rolname, 'postgres', 'CREATE')
        FROM pg_roles, pg_namespace, unnest(ARRAY['USAGE', 'CREATE', 'USAGE WITH GRANT OPTION']) p
        WHERE rolname ~ '#$' AND nspname ~ '#$'",
    "SELECT a.rolname, b.rolname, p, pg_has_role(a.rolname, b.oid, p)
        FROM pg_roles a, pg_roles b, unnest(ARRAY['USAGE', 'MEMBER', 'MEMBER WITH ADMIN OPTION']) p
        WHERE a.rolname ~ '#$' AND b.rolname ~ '#$'",
    "SELECT * FROM information_schema.table_privileges WHERE table_schema ~ '#$'",
    "SELECT rolname, nspname, relname, p, has_any_column_privilege(r.oid, c.oid, p),
            has_column_privilege(r.oid, c.oid, 'k', p), has_column_privilege(r.oid, c.oid, 2::int2, p)
        FROM pg_roles r, pg_class c JOIN pg_namespace n ON n.oid = relnamespace,
            unnest(ARRAY['select', 'INSERT', 'UPDATE WITH GRANT OPTION']) p
        WHERE rolname ~ '#$' AND nspname ~ '#$' AND relkind IN ('r', 'v')",
    "SELECT DISTINCT grantor, grantee, table_schema, table_name, column_name, privilege_type
        FROM information_schema.column_privileges WHERE table_schema ~ '#$'",
    "SELECT * FROM information_schema.role_table_grants WHERE table_schema ~ '#$'",
    "SELECT table_schema, table_name FROM information_schema.tables WHERE table_schema ~ '#$'",
    "SELECT schema_name, schema_owner FROM information_schema.schemata WHERE schema_name ~ '#$'",
    "SELECT * FROM information_schema.applicable_roles WHERE grantee ~ '#$'",
    "SELECT schemaname, policyname, permissive, roles, cmd FROM pg_policies WHERE schemaname ~ '#$'",
    "SELECT current_user, session_user, current_schemas(false)",
];

pub fn expanded(mut text: String, grammar: &[(&str, &[&str])], random: &mut StdRng) -> String {
    for (word, choices) in grammar {
        while text.contains(word) {
            text = text.replacen(word, choices.choose(random).unwrap(), 1);
        }
    }
    text
}

pub async fn outcome(client: &Client, sql: &str) -> String {
    patiently(client.simple_query(sql)).await.map_or_else(|error| error.code().unwrap().code().into(), |_| "ok".into())
}

pub async fn sorted(client: &Client, sql: &str) -> Vec<String> {
    let mut rows = client.rows(sql).await;
    rows.sort();
    rows
}

/// `RIGHTS_SEED=100` runs other rounds.
#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn random_grants_agree_with_postgres() {
    agree_with_postgres(CHOICES).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL 15"]
async fn random_grants_on_columns_agree_with_postgres() {
    agree_with_postgres(&[ON_COLUMNS, CHOICES].concat()).await;
}

async fn agree_with_postgres(grammar: &[(&str, &[&str])]) {
    let (server, cluster) = (PrivatePostgres::start().unwrap(), Cluster::start(1).await);
    let dsn = format!("postgresql://shardline:{}@{}/postgres", cluster.password(), cluster.node(1).sql);
    let (postgres, ours) = (Client::connect(&server.dsn()).await.unwrap(), Client::connect(&dsn).await.unwrap());
    let on_both = async |sql: &str| drop(tokio::join!(postgres.rows(sql), ours.rows(sql)));
    postgres.run("SET jit = off").await;
    on_both("CREATE ROLE boss SUPERUSER; SET SESSION AUTHORIZATION boss").await;
    let (first, mut outcomes) = (std::env::var("RIGHTS_SEED").map_or(0, |seed| seed.parse().unwrap()), Vec::new());
    for seed in first..first + ROUNDS {
        let (random, own) = (&mut StdRng::seed_from_u64(seed), |text: &str| text.replace('#', &format!("_r{seed}")));
        let compare = async |query: &str, log: &str| {
            let query = own(query);
            let (expected, found) = tokio::join!(sorted(&postgres, &query), sorted(&ours, &query));
            let [lacking, extra] = [(&expected, &found), (&found, &expected)]
                .map(|(these, others)| Vec::from_iter(these.iter().filter(|row| !others.contains(row))));
            assert!(expected == found, "{log}{query}\nlacking: {lacking:?}\nextra: {extra:?}");
        };
        let mut log = own(SETUP) + ";\n";
        on_both(&log).await;
        for step in 0..STEPS {
            let role = own(["a#", "a#", "b#", "b#", "c#", "d#", "NONE"].choose(random).unwrap());
            let sql = own(&expanded("$STATEMENT".into(), grammar, random)).replace('@', &step.to_string());
            on_both(&format!("SET ROLE {role}")).await;
            let is_grant = (sql.starts_with("GRANT") || sql.starts_with("REVOKE")) && sql.contains(" ON ");
            let found = outcome(&ours, &sql).await;
            log += &format!("SET ROLE {role}; {sql}; -- {found}\n");
            if is_grant && found == "42501" {
                check_has_no_effect(&postgres, &sql, &own(GRANTS), &log).await;
            } else {
                let expected = outcome(&postgres, &sql).await;
                // We look up all of a statement's names before we check whether it may create anything.
                let has_both_faults = sql.starts_with("CREATE TABLE") && [&expected, &found] == ["42501", "42P01"];
                assert!(expected == found || has_both_faults, "{log}PostgreSQL: {expected}");
            }
            if found == "ok"
                && !["SELECT", "EXPLAIN", "INSERT", "UPDATE", "DELETE"].iter().any(|it| sql.starts_with(it))
            {
                compare(GRANTS, &log).await;
            }
            for query in ANSWERS.iter().filter(|_| step % 30 == 29) {
                compare(query, &log).await;
            }
            for query in ["TABLE s#.p", "TABLE s#.q"].iter().filter(|_| step % 5 == 0) {
                if outcome(&postgres, &own(query)).await == "ok" {
                    compare(query, &log).await;
                }
            }
            outcomes.push(found);
        }
        on_both("RESET ROLE").await;
    }
    for state in ["ok", "42501"] {
        assert!(outcomes.iter().filter(|it| *it == state).count() > outcomes.len() / 5, "few end as {state}");
    }
}

/// Where we refuse a GRANT or a REVOKE, PostgreSQL may only warn. It then writes out the owner's privileges, and no more.
async fn check_has_no_effect(postgres: &Client, sql: &str, grants: &str, log: &str) {
    let grants = grants
        .replace("relacl", "coalesce(relacl, acldefault('r', relowner))")
        .replace("nspacl", "coalesce(nspacl, acldefault('n', nspowner))");
    let before = sorted(postgres, &grants).await;
    if outcome(postgres, &format!("BEGIN; {sql}")).await == "ok" {
        assert_eq!(sorted(postgres, &grants).await, before, "{log}");
    }
    postgres.run("ROLLBACK").await;
}

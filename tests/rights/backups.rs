//! Rights in backups and exports.

use super::with_roles;
use crate::{
    files::tool,
    harness::{Client, Cluster},
    users::log_in,
};

/// The admin's session on `new`, once that has been restored from a backup of `old`.
pub async fn restored(old: &Cluster, new: &Cluster) -> Client {
    tool(old, &["backup", "saved"]).await.unwrap();
    tool(old, &["restore", "saved", "--check"]).await.unwrap();
    tool(new, &["restore", old.dir().join("saved").to_str().unwrap()]).await.unwrap();
    new.connect(1).await
}

#[tokio::test]
async fn grants_on_sequences_come_back() {
    let (old, new) = tokio::join!(Cluster::start(1), Cluster::start(1));
    with_roles(&old)
        .await
        .0
        .run(
            "CREATE TABLE t (id serial); GRANT UPDATE ON ALL SEQUENCES IN SCHEMA public TO ann;
        CREATE SEQUENCE s; GRANT USAGE ON SEQUENCE s TO ann",
        )
        .await;
    restored(&old, &new).await;
    let ann = log_in(&new, 1, "ann", "pw").await.unwrap();
    assert_eq!([ann.row("SELECT nextval('s')").await, ann.state("SELECT setval('s', 9)").await], ["1", "42501"]);
    assert_eq!([ann.row("SELECT setval('t_id_seq', 9)").await, ann.state("TABLE t").await], ["9", "42501"]);
}

#[tokio::test]
async fn users_with_names_that_are_reserved_now_get_only_their_own() {
    let (old, new) = tokio::join!(Cluster::start(1), Cluster::start(1));
    let admin = with_roles(&old).await.0;
    // Only a restore can make such users today.
    for sql in ["BEGIN STAGED", "CREATE USER \"cluster\" PASSWORD 'pw'; CREATE USER public PASSWORD 'pw'", "COMMIT"] {
        admin.run(sql).await;
    }
    admin.run("GRANT CREATE ON SCHEMA public TO PUBLIC; CREATE USER gone RIGHTS write").await;
    admin.run("CREATE TABLE unowned (a int); ALTER TABLE unowned OWNER TO gone; DROP USER gone").await;
    for user in ["cluster", "public"] {
        let sql = format!("CREATE TABLE of_{user} (a int); GRANT SELECT ON of_{user} TO bob");
        log_in(&old, 1, user, "pw").await.unwrap().run(&sql).await;
    }
    restored(&old, &new).await;
    for user in ["cluster", "public"] {
        assert_eq!(log_in(&new, 1, "ann", "pw").await.unwrap().state(&format!("TABLE of_{user}")).await, "42501");
        let client = log_in(&new, 1, user, "pw").await.unwrap();
        assert_eq!(client.state("DROP TABLE unowned").await, "42501");
        client.run(&format!("DROP TABLE of_{user}")).await;
    }
}

#[tokio::test]
async fn a_policy_that_cannot_be_applied_comes_back_and_opens_no_rows() {
    let (old, new) = tokio::join!(Cluster::start(1), Cluster::start(1));
    let admin = with_roles(&old).await.0;
    admin.run("GRANT SELECT ON hr.pay TO ann; ALTER TABLE hr.pay ENABLE ROW LEVEL SECURITY").await;
    admin.run("SET check_function_bodies = off; CREATE POLICY wide ON hr.pay USING (true)").await;
    admin.run("CREATE POLICY narrow ON hr.pay AS RESTRICTIVE USING (id::text::grade = '1')").await;
    assert_eq!(restored(&old, &new).await.row("SELECT count(*) FROM hr.pay").await, "2");
    assert_eq!(log_in(&new, 1, "ann", "pw").await.unwrap().state("TABLE hr.pay").await, "42704");
}

#[tokio::test]
async fn an_export_has_the_rows_that_the_policies_show() {
    let cluster = Cluster::start(1).await;
    let admin = with_roles(&cluster).await.0;
    admin.run("CREATE TABLE t AS SELECT generate_series(1, 20000) AS n; GRANT SELECT ON t TO ann").await;
    admin.run("ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON t USING (n <= 700)").await;
    let dsn = format!("postgresql://ann:pw@{}/shardline", cluster.node(1).sql);
    for place in [&["one.csv"][..], &["parts", "--file-bytes", "10000"]] {
        let said = tool(&cluster, &[&["export", "t"], place, &["--dsn", &dsn]].concat()).await.unwrap();
        assert!(said.starts_with("Exported 700 rows"), "{said}");
    }
}

#[tokio::test]
async fn a_restore_grants_nothing_by_the_clusters_default_privileges() {
    let cluster = Cluster::start(1).await;
    let (admin, ann) = with_roles(&cluster).await;
    admin.run("CREATE SCHEMA closed; CREATE SCHEMA stays").await;
    tool(&cluster, &["backup", "saved"]).await.unwrap();
    admin.run("DROP SCHEMA hr, closed CASCADE; GRANT CREATE ON SCHEMA stays TO ann").await;
    admin
        .run(
            "ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO ann; ALTER DEFAULT PRIVILEGES GRANT ALL ON SCHEMAS TO ann",
        )
        .await;
    tool(&cluster, &["restore", "saved"]).await.unwrap();
    assert_eq!([ann.state("TABLE hr.pay").await, ann.state("CREATE TABLE closed.t (a int)").await], ["42501"; 2]);
    assert_eq!(ann.row("CREATE TABLE stays.t (a int); TABLE hr.total").await, "30");
}

#[tokio::test]
async fn users_with_hundreds_of_memberships_come_back() {
    let (old, new) = tokio::join!(Cluster::start(1), Cluster::start(1));
    let (admin, groups) = (old.connect(1).await, Vec::from_iter((0..400).map(|n| format!("store_{n}"))));
    admin.run(&String::from_iter(groups.iter().map(|group| format!("CREATE ROLE {group};")))).await;
    for user in 0..12 {
        admin.run(&format!("CREATE USER u{user}; GRANT {} TO u{user}", groups.join(", "))).await;
        admin.run(&format!("GRANT store_{user}, store_99 TO u{user} WITH ADMIN OPTION")).await;
    }
    admin.run("BEGIN; REVOKE store_1 FROM u0; SAVEPOINT s; REVOKE store_2 FROM u0; ROLLBACK TO s; COMMIT").await;
    let counts = "SELECT count(*), count(*) FILTER (WHERE admin_option) FROM pg_auth_members";
    assert_eq!(restored(&old, &new).await.row(counts).await, "4799|24");
}

import java.math.BigDecimal;
import java.sql.*;
import java.time.*;
import java.util.*;

/** pgJDBC against the tables of shop.sql. The arguments are a URL, a user and a password. */
public class Jdbc {
    public static void main(String[] args) throws Exception {
        try (Connection connection = DriverManager.getConnection(args[0], args[1], args[2])) {
            metadata(connection.getMetaData());
            resultMetadata(connection);
            batches(connection);
            repeatedExecutions(connection);
            fetchSize(connection);
        }
    }

    static void metadata(DatabaseMetaData meta) throws SQLException {
        expect("[information_schema, pg_catalog, public, sales]", rows(meta.getSchemas(), "TABLE_SCHEM"));
        expect("[" + meta.getConnection().getCatalog() + "]", rows(meta.getCatalogs(), "TABLE_CAT"));
        expect("[public Mixed Case TABLE, public orders TABLE, sales regions TABLE, public big VIEW]",
                rows(meta.getTables(null, null, "%", null), "TABLE_SCHEM", "TABLE_NAME", "TABLE_TYPE"));
        expect("[big]", rows(meta.getTables(null, "public", null, new String[] {"VIEW"}), "TABLE_NAME"));
        List<String> columns = rows(meta.getColumns(null, "public", "orders", "%"),
                "ORDINAL_POSITION", "COLUMN_NAME", "TYPE_NAME", "COLUMN_SIZE", "DECIMAL_DIGITS", "IS_NULLABLE");
        expect("[1 id int8 19 0 NO, 2 customer int4 10 0 NO, 3 total numeric 12 2 YES, 4 note varchar 40 0 YES]",
                columns.subList(0, 4));
        expect("16", columns.size());
        for (ResultSet none : List.of(
                meta.getPrimaryKeys(null, "public", "orders"),
                meta.getImportedKeys(null, "public", "orders"),
                meta.getExportedKeys(null, "public", "orders"),
                meta.getIndexInfo(null, "public", "orders", false, true),
                meta.getBestRowIdentifier(null, "public", "orders", 0, true),
                meta.getProcedures(null, "public", "%"),
                meta.getFunctions(null, "public", "%"),
                meta.getUDTs(null, "public", "%", null))) {
            expect("false", none.next());
        }
        expect("true", rows(meta.getTypeInfo(), "TYPE_NAME", "DATA_TYPE").contains("int8 " + Types.BIGINT));
        expect("true", meta.getTablePrivileges(null, "public", "orders").next());
        expect("true", meta.getSQLKeywords().contains("ilike"));
        expect("63", meta.getMaxTableNameLength());
        meta.getConnection().setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
        expect("" + Connection.TRANSACTION_REPEATABLE_READ, meta.getConnection().getTransactionIsolation());
    }

    static void resultMetadata(Connection connection) throws SQLException {
        ResultSetMetaData meta = connection.createStatement().executeQuery("select * from orders").getMetaData();
        expect("total numeric 12 2",
                meta.getColumnName(3) + " " + meta.getColumnTypeName(3) + " " + meta.getPrecision(3) + " " + meta.getScale(3));
        expect("uuid interval", meta.getColumnTypeName(15) + " " + meta.getColumnTypeName(14));
        expect(Types.OTHER + " " + Types.OTHER, meta.getColumnType(15) + " " + meta.getColumnType(14));
    }

    static final LocalDateTime NOON = LocalDateTime.of(2024, 2, 29, 12, 0, 0, 123_456_000);

    static void batches(Connection connection) throws SQLException {
        connection.createStatement().execute(
                "create table sales.items (k int not null, price numeric(9,2), name text, at timestamp, token uuid, w float8)");
        PreparedStatement insert = connection.prepareStatement("insert into sales.items values (?, ?, ?, ?, ?, ?)");
        for (int k = 0; k < 50; k++) {
            Object[] values = {k, BigDecimal.valueOf(k * 101, 2), "n" + k, NOON.plusDays(k), new UUID(k, -k), k / 4.0};
            for (int at = 0; at < values.length; at++) {
                insert.setObject(at + 1, values[at]);
            }
            insert.addBatch();
        }
        expect("50", Arrays.stream(insert.executeBatch()).sum());
        insert.addBatch();
        insert.setNull(1, Types.INTEGER);
        insert.addBatch();
        try {
            insert.executeBatch();
            throw new AssertionError("a NULL was stored in a NOT NULL column");
        } catch (BatchUpdateException refused) {
            expect("23502", refused.getSQLState());
        }
        expect("[50]", rows(connection.createStatement().executeQuery("select count(*) from sales.items"), "count"));
    }

    /** At the fifth, the driver names the statement and switches to binary values. */
    static void repeatedExecutions(Connection connection) throws SQLException {
        PreparedStatement query = connection.prepareStatement("select * from sales.items where k = ? and at >= ?");
        PreparedStatement catalog = connection.prepareStatement("select attnum, attname from pg_attribute a"
                + " join pg_class c on c.oid = attrelid where relname = ? and attnum = ?");
        for (int k = 0; k < 12; k++) {
            query.setInt(1, k);
            query.setTimestamp(2, Timestamp.valueOf(NOON));
            ResultSet row = query.executeQuery();
            expect("true", row.next());
            expect(List.of(BigDecimal.valueOf(k * 101, 2), "n" + k, NOON.plusDays(k), new UUID(k, -k), k / 4.0).toString(),
                    List.of(row.getObject(2), row.getObject(3), row.getObject(4, LocalDateTime.class), row.getObject(5), row.getObject(6)));
            catalog.setString(1, "orders");
            catalog.setInt(2, 3);
            expect("[3 total]", rows(catalog.executeQuery(), "attnum", "attname"));
        }
    }

    /** Two portals take turns, so each is suspended while the other is fetched. */
    static void fetchSize(Connection connection) throws SQLException {
        connection.setAutoCommit(false);
        List<ResultSet> results = new ArrayList<>();
        for (int size : new int[] {7, 1000}) {
            Statement statement = connection.createStatement();
            statement.setFetchSize(size);
            results.add(statement.executeQuery("select n from generate_series(1, 30000) n order by n"));
        }
        for (int n = 1; n <= 30000; n++) {
            for (ResultSet result : results) {
                expect("" + n, result.next() ? result.getInt(1) : null);
            }
        }
        for (ResultSet result : results) {
            expect("false", result.next());
        }
        connection.commit();
    }

    static List<String> rows(ResultSet result, String... columns) throws SQLException {
        List<String> rows = new ArrayList<>();
        while (result.next()) {
            StringJoiner row = new StringJoiner(" ");
            for (String column : columns) {
                row.add(result.getString(column));
            }
            rows.add(row.toString());
        }
        return rows;
    }

    static void expect(String wanted, Object found) {
        if (!wanted.equals(String.valueOf(found))) {
            throw new AssertionError("wanted " + wanted + ", found " + found);
        }
    }
}

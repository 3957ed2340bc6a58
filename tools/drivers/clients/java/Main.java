import java.io.StringReader;
import java.math.BigDecimal;
import java.sql.*;
import java.time.OffsetDateTime;
import java.util.*;
import org.postgresql.PGConnection;

/** JDBC: batches, generated keys, savepoints, fetching in parts, COPY, timeouts and metadata. */
public class Main {
    public static void main(String[] arguments) throws Exception {
        String url = "jdbc:postgresql://" + System.getenv("PGHOST") + ":" + System.getenv("PGPORT") + "/weir";
        try (Connection db = DriverManager.getConnection(url, "weir", "")) {
            db.createStatement().execute(System.getenv("SCHEMA"));
            long id = insert(db);
            transact(db, id);
            describe(db.getMetaData());
            System.out.println(db.isValid(60) + " " + db.getSchema() + " " + db.getCatalog());
        }
    }

    /** Prints the named columns of each row, or all of them. */
    static void show(ResultSet rows, String... columns) throws SQLException {
        while (rows.next()) {
            List<String> values = new ArrayList<>();
            for (String column : columns) values.add(rows.getString(column));
            for (int n = 1; columns.length == 0 && n <= rows.getMetaData().getColumnCount(); n++) {
                values.add(rows.getString(n));
            }
            System.out.println(values);
        }
    }

    static long insert(Connection db) throws SQLException {
        PreparedStatement insert = db.prepareStatement(
            "INSERT INTO stories (title, price, tags, details, token, picture, posted) VALUES (?, ?, ?, ?::jsonb, ?, ?, ?)",
            Statement.RETURN_GENERATED_KEYS);
        insert.setString(1, "first");
        insert.setBigDecimal(2, new BigDecimal("1.5"));
        insert.setArray(3, db.createArrayOf("text", new String[] {"a", "b"}));
        insert.setString(4, "{\"k\": 1}");
        insert.setObject(5, new UUID(0, 7));
        insert.setBytes(6, new byte[] {0, -1});
        insert.setTimestamp(7, Timestamp.valueOf("2024-07-01 00:30:00.5"));
        insert.executeUpdate();
        ResultSet keys = insert.getGeneratedKeys();
        keys.next();
        System.out.println(keys.getObject("posted", OffsetDateTime.class) + " " + keys.getObject("details"));
        System.out.println(Arrays.toString((String[]) keys.getArray("tags").getArray()));
        // The driver has set the session's time zone to its own.
        show(db.createStatement().executeQuery("SELECT *, posted::date, date_trunc('day', posted) FROM stories"));
        return keys.getLong("id");
    }

    static void transact(Connection db, long id) throws Exception {
        PreparedStatement vote = db.prepareStatement("INSERT INTO votes VALUES (?, ?)");
        PreparedStatement score = db.prepareStatement("SELECT * FROM scores WHERE id = ?");
        vote.setLong(1, id);
        score.setLong(1, id);
        // After five turns the driver prepares on the server, and asks for binary results.
        for (int turn = 0; turn < 7; turn++) {
            for (int voter = 0; voter < 3; voter++) {
                vote.setInt(2, turn * 3 + voter);
                vote.addBatch();
            }
            System.out.println(Arrays.toString(vote.executeBatch()));
            show(score.executeQuery());
        }
        db.setAutoCommit(false);
        db.setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE);
        var copy = db.unwrap(PGConnection.class).getCopyAPI();
        System.out.println(copy.copyIn("COPY votes FROM STDIN CSV", new StringReader(id + ",100\n")));
        Savepoint before = db.setSavepoint();
        try {
            vote.executeUpdate();
        } catch (SQLException error) {
            System.out.println(error.getSQLState());
            db.rollback(before);
        }
        Statement statement = db.createStatement();
        statement.setFetchSize(4);
        show(statement.executeQuery("SELECT voter FROM votes WHERE voter > 12 ORDER BY voter"));
        db.commit();
        db.setAutoCommit(true);
        show(statement.executeQuery("SELECT * FROM totals"));
        statement.setQueryTimeout(1);
        try {
            statement.execute("SELECT count(*) FROM (SELECT generate_series(1, 100000000000)) AS endless");
        } catch (SQLException error) {
            System.out.println(error.getSQLState());
        }
    }

    static void describe(DatabaseMetaData schema) throws SQLException {
        System.out.println(schema.getCatalogs().next());
        show(schema.getSchemas());
        show(schema.getTables(null, "public", "%", new String[] {"TABLE", "SEQUENCE", "INDEX"}));
        show(schema.getColumns(null, "public", "stories", "%"));
        show(schema.getColumns(null, "public", "scores", "%"));
        show(schema.getPrimaryKeys(null, "public", "votes"));
        show(schema.getImportedKeys(null, "public", "votes"));
        show(schema.getExportedKeys(null, "public", "stories"));
        show(schema.getIndexInfo(null, "public", "votes", false, true),
            "INDEX_NAME", "NON_UNIQUE", "ORDINAL_POSITION", "COLUMN_NAME", "ASC_OR_DESC");
        System.out.println(schema.getMaxColumnNameLength() + " " + schema.getTypeInfo().next());
    }
}

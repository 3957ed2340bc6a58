import java.sql.*;
import java.util.*;
import java.util.regex.*;

/** Repeats the statements in $WRITES through JDBC, until one fails. See src/migrations.rs. */
public class Writer {
    static final Pattern PARAMETER = Pattern.compile(":(\\w+)");

    public static void main(String[] arguments) throws Exception {
        String url = "jdbc:postgresql://" + System.getenv("PGHOST") + ":" + System.getenv("PGPORT") + "/weir";
        Connection db = DriverManager.getConnection(url, "weir", "");
        int me = Integer.parseInt(System.getenv("WRITER"));
        for (int round = 1; ; round++) {
            Map<String, Object> values = Map.of("me", me, "key", round * 100 + me, "text", "round " + round);
            for (String group : System.getenv("WRITES").split("\n\n")) {
                db.setAutoCommit(!group.contains("\n"));
                for (String statement : group.split("\n")) run(db, statement, values);
                if (!db.getAutoCommit()) db.commit();
            }
            System.out.println(round);
        }
    }

    static void run(Connection db, String statement, Map<String, Object> values) throws SQLException {
        try (PreparedStatement prepared = db.prepareStatement(PARAMETER.matcher(statement).replaceAll("?"))) {
            Matcher names = PARAMETER.matcher(statement);
            for (int place = 1; names.find(); place++) prepared.setObject(place, values.get(names.group(1)));
            prepared.execute();
        }
    }
}

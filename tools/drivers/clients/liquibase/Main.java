import java.sql.DriverManager;
import java.util.List;
import liquibase.Liquibase;
import liquibase.database.jvm.JdbcConnection;
import liquibase.resource.SearchPathResourceAccessor;
import liquibase.snapshot.*;
import liquibase.structure.core.*;

/** Updates, takes a snapshot of the schema, rolls back, and drops everything. */
public class Main {
    public static void main(String[] arguments) throws Exception {
        var transcript = System.out;
        System.setOut(System.err);
        System.setProperty("liquibase.analytics.enabled", "false");
        var url = "jdbc:postgresql://" + System.getenv("PGHOST") + ":" + System.getenv("PGPORT") + "/site?user=weir";
        var connection = new JdbcConnection(DriverManager.getConnection(url));
        try (var liquibase = new Liquibase("changes.yaml", new SearchPathResourceAccessor("liquibase"), connection)) {
            liquibase.update("");
            var database = liquibase.getDatabase();
            var snapshot = SnapshotGeneratorFactory.getInstance()
                .createSnapshot(database.getDefaultSchema(), database, new SnapshotControl(database));
            for (var kind : List.of(Table.class, View.class, Column.class, Index.class, ForeignKey.class, UniqueConstraint.class, Sequence.class)) {
                snapshot.get(kind).stream().map(Object::toString).sorted().forEach(transcript::println);
            }
            liquibase.rollback(1, "");
            transcript.println(liquibase.listUnrunChangeSets(null, null));
            liquibase.dropAll();
        }
    }
}

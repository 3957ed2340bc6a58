import org.flywaydb.core.Flyway;

/** Migrates in two steps, validates, and cleans. */
public class Main {
    public static void main(String[] arguments) {
        var url = "jdbc:postgresql://" + System.getenv("PGHOST") + ":" + System.getenv("PGPORT") + "/weir";
        for (var schema : new String[] {"shop", "public"}) {
            var settings = Flyway.configure().loggers(new String[0]).dataSource(url, "weir", "")
                .locations("filesystem:flyway/sql").schemas(schema).cleanDisabled(false);
            System.out.println(settings.target("1").load().migrate().migrationsExecuted);
            var flyway = settings.target("latest").load();
            System.out.println(flyway.migrate().migrationsExecuted + " " + flyway.migrate().migrationsExecuted);
            flyway.validate();
            for (var migration : flyway.info().all()) {
                System.out.println(migration.getScript() + " " + migration.getState());
            }
            flyway.clean();
            System.out.println(flyway.info().pending().length);
        }
    }
}

import jakarta.persistence.*;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.*;
import org.hibernate.cfg.Configuration;

/** Has Hibernate create, update, validate and drop its schema, and uses it each time. */
public class Main {
    enum Rank { NEW, OLD }

    @Entity(name = "Author")
    public static class Author {
        @Id @GeneratedValue Long id;
        @Column(unique = true, length = 40) String name;
        @Enumerated(EnumType.STRING) Rank rank = Rank.NEW;
        @Version int version;
        Instant joined = Instant.EPOCH;
        @OneToMany(mappedBy = "author", cascade = CascadeType.ALL) List<Story> stories = new ArrayList<>();
    }

    @Entity(name = "Story")
    public static class Story {
        @Id @GeneratedValue(strategy = GenerationType.IDENTITY) Long id;
        @ManyToOne Author author;
        BigDecimal score = BigDecimal.TEN;
        UUID token = UUID.randomUUID();
        String[] words = {"a", "b"};
        @ElementCollection Set<String> tags = Set.of("rust");
    }

    public static void main(String[] arguments) {
        Thread.currentThread().setContextClassLoader(Main.class.getClassLoader());
        var url = "jdbc:postgresql://" + System.getenv("PGHOST") + ":" + System.getenv("PGPORT") + "/site?user=weir";
        for (var mode : List.of("create-only", "update", "validate", "create-drop")) {
            var settings = new Configuration().addAnnotatedClass(Author.class).addAnnotatedClass(Story.class)
                .setProperty("hibernate.connection.url", url).setProperty("hibernate.hbm2ddl.auto", mode)
                .setProperty("hibernate.hbm2ddl.halt_on_error", "true");
            try (var factory = settings.buildSessionFactory()) {
                factory.inTransaction(session -> {
                    var story = new Story();
                    story.author = new Author();
                    story.author.name = mode;
                    story.author.stories.add(story);
                    session.persist(story.author);
                });
                factory.inTransaction(session -> {
                    session.find(Author.class, 1L, LockModeType.PESSIMISTIC_WRITE).rank = Rank.OLD;
                    var query = "select a.id, a.name, a.version, sum(s.score) from Author a join a.stories s"
                        + " where 'rust' member of s.tags group by a.id, a.name, a.version order by a.id";
                    session.createQuery(query, Object[].class).setMaxResults(5).list()
                        .forEach(row -> System.out.println(Arrays.toString(row)));
                });
            }
        }
    }
}
